package genesis

import (
	"slices"
	"strings"
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// exportedAccounts include the all-zero address, which has small order.
var exportedAccounts = append([]Account{{Balance: 77}}, testAccounts...)

func writeTestExport(tb testing.TB) (*Export, string) {
	summary, err := SummarizeAccounts(StreamAccounts(exportedAccounts))
	testutil.RequireNoError(tb, err)
	export := &Export{"old-chain", chain.Hash{1}, 4938, chain.Hash{2}, summary}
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
		rows.String() + strings.Repeat(",\n", maxPrefixSize) + originLine:  "below the header row",
		rows.String() + `"` + originLine + "\",\n":                         "below the header row",
		strings.Replace(originLine, "# b", "#B", 1) + "\n" + rows.String(): "was edited",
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

func TestSuccessorNeedsAnotherChainID(t *testing.T) {
	_, document := buildTestGenesis(t)
	export := Export{ChainID: document.computeChainID(), Accounts: document.Accounts}
	err := export.CheckSuccessor(document.ChainName, testParameters, document.Validators)
	testutil.CheckErrorContains(t, err, "choose a chain name")
	testutil.RequireNoError(t, export.CheckSuccessor("other", testParameters, document.Validators))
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
