package genesis

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/crypto/keys"
	"github.com/bulrush-network/bulrush/internal/storage/fileio"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// exportedAccounts include the all-zero address, which has small order.
var exportedAccounts = append([]Account{{Balance: 77}}, testAccounts...)

func writeTestExport(tb testing.TB) (*Export, string) {
	summary, err := SummarizeAccounts(StreamAccounts(exportedAccounts))
	testutil.RequireNoError(tb, err)
	export := &Export{
		ChainName: "old-chain", ChainID: chain.Hash{1}, Height: 4938, CommitHash: chain.Hash{2}, Accounts: summary, SealRoot: chain.Hash{9},
		Retirement: Retirement{ChainID: chain.Hash{1}, Key: chain.PublicKey{1}, Era: 20, Weight: 1, TotalWeight: 4}, LeaseEra: 18, FinalHeight: 4935,
	}
	export.SetAncestors([]chain.Hash{{36}, {37}})
	var text strings.Builder
	testutil.RequireNoError(tb, WriteExport(&text, export, StreamAccounts(exportedAccounts)))
	return export, text.String()
}

func TestExportCarriesItsOrigin(t *testing.T) {
	export, text := writeTestExport(t)
	firstLine, rows, _ := strings.Cut(text, "\n")
	for name, variant := range map[string]string{
		"unchanged":   text,
		"Windows":     "\ufeff" + strings.ReplaceAll(text, "\n", "\r\n"),
		"macOS":       strings.ReplaceAll(text, "\n", "\r"),
		"spreadsheet": `"` + firstLine + "\";\n" + strings.ReplaceAll(rows, ",", ";"),
	} {
		list, err := OpenAccountList(strings.NewReader(variant))
		testutil.RequireNoError(t, err)
		accounts, err := collectAccounts(list.Accounts)
		if err != nil || *list.Export != *export || !slices.Equal(accounts, exportedAccounts) {
			t.Errorf("%s: read %+v and %v with error %v", name, list.Export, accounts, err)
		}
	}
}

func TestTruncatedOrEditedExportIsRejected(t *testing.T) {
	_, text := writeTestExport(t)
	for offset := range len(text) - 1 {
		if _, err := readListText(text[:offset]); err == nil {
			t.Fatalf("the first %d of %d bytes were accepted", offset, len(text))
		}
		if text[offset] >= '0' && text[offset] < '9' {
			if _, err := readListText(text[:offset] + string(text[offset]+1) + text[offset+1:]); err == nil {
				t.Fatalf("a changed digit at offset %d was accepted", offset)
			}
		}
	}
}

// Sorting in a spreadsheet can move the origin line to any row.
func TestExportWithAMovedOrReformattedOriginLineIsRejected(t *testing.T) {
	_, text := writeTestExport(t)
	originLine, _, _ := strings.Cut(text, "\n")
	var rows strings.Builder
	testutil.RequireNoError(t, writeAccountList(&rows, StreamAccounts(testAccounts)))
	for variant, expectedError := range map[string]string{
		rows.String() + strings.Repeat(",\n", fileio.MaxPrefixSize) + originLine: "below the header row",
		rows.String() + `"` + originLine + "\",\n":                               "below the header row",
		strings.Replace(originLine, "# b", "#B", 1) + "\n" + rows.String():       "was edited",
	} {
		_, err := readListText(variant)
		testutil.CheckErrorContains(t, err, expectedError)
	}
}

func TestPlainListRejectsSmallOrderAddress(t *testing.T) {
	_, text := writeTestExport(t)
	_, rows, _ := strings.Cut(text, "\n")
	if _, err := readListText(rows); err == nil || !strings.Contains(err.Error(), "line 2: address 0000") {
		t.Fatalf("error is %v, expected one that names the address in line 2", err)
	}
}

func TestEachBuildHasAnotherChainID(t *testing.T) {
	_, first := buildTestGenesis(t)
	if _, second := buildTestGenesis(t); first.computeChainID() == second.computeChainID() {
		t.Errorf("both builds have chain id %s", first.computeChainID())
	}
}

func TestDraftStaysADraft(t *testing.T) {
	export, _ := writeTestExport(t)
	export.IsDraft = true
	if found, err := findExport(export.formatLine()); err != nil || *found != *export {
		t.Errorf("read %+v with error %v, expected %+v", found, err, export)
	}
	_, err := findExport(strings.Replace(export.formatLine(), draftField, "", 1))
	testutil.CheckErrorContains(t, err, "was edited")
}

func TestRegistrationRefusesAnEarlierOrContradictingExport(t *testing.T) {
	export, _ := writeTestExport(t)
	path := filepath.Join(t.TempDir(), "registration.json")
	loadRegistration := func(own ExportedCommit, used *Export) error {
		registration, err := SignRegistration(keys.FromSeed([32]byte{}), "test", listTestValidators()[0], OwnExport{Commit: own})
		testutil.RequireNoError(t, errors.Join(err, fileio.WriteJSON(path, registration)))
		_, err = LoadRegistrations("test", []string{path}, used)
		return err
	}
	for _, own := range []ExportedCommit{{}, {export.Height - 1, chain.Hash{3}}, export.GetCommit()} {
		testutil.RequireNoError(t, loadRegistration(own, export))
	}
	testutil.CheckErrorContains(t, loadRegistration(ExportedCommit{export.Height, chain.Hash{3}}, export), "but the export has")
	testutil.CheckErrorContains(t, loadRegistration(export.GetCommit(), nil), "plain list")
	testutil.CheckErrorContains(t, loadRegistration(ExportedCommit{export.Height + 1, chain.Hash{3}}, export), "height 4939", "outdated")
	encoded, err := os.ReadFile(path)
	testutil.RequireNoError(t, err)
	_, err = ParseRegistration(bytes.Replace(encoded, []byte(": 4939"), []byte(": 4937"), 1))
	testutil.CheckErrorContains(t, err, "signature does not match")
}

func FuzzFindExport(f *testing.F) {
	_, text := writeTestExport(f)
	f.Add(text)
	f.Fuzz(func(t *testing.T, text string) {
		if export, _ := findExport(text); export != nil && !strings.Contains(text, export.formatLine()) {
			t.Fatalf("%q was parsed as %+v", text, export)
		}
	})
}
