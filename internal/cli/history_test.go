package cli

import (
	"context"
	"encoding/csv"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"
	"unicode"

	"github.com/bulrush-network/bulrush/client"
	"github.com/bulrush-network/bulrush/internal/rpc"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/rpc/rpctest"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
	"github.com/bulrush-network/bulrush/types"
)

// orderPayments orders one payment of 10 to the payee per reference, each in a block with a later time, and returns those times.
func (f *fixture) orderPayments(references ...string) (times []string) {
	for index, text := range references {
		signed := f.ledger.SignTransfer(0, uint64(index), 10)
		testutil.RequireNoError(f.t, signed.Reference.UnmarshalText([]byte(text)))
		signed.Sign(f.ledger.Network.ChainID, rpctest.DeriveKey("account", 0))
		f.ledger.Order(signed)
		block, err := f.ledger.ReadBlock(f.t.Context(), f.ledger.GetFinalHeight(1), 1, false)
		testutil.RequireNoError(f.t, err)
		times = append(times, formatBlockTime(block.Commit.Time.ToTime()))
		time.Sleep(2 * time.Millisecond)
	}
	f.ledger.AdvanceTime(0)
	return times
}

// omittingBackend omits the history entries at height 2.
type omittingBackend struct{ *rpctest.Chain }

func (b omittingBackend) ListAccountTransfers(ctx context.Context, request api.HistoryRequest) (api.HistoryPage, error) {
	page, err := b.Chain.ListAccountTransfers(ctx, request)
	page.Entries = slices.DeleteFunc(page.Entries, func(entry api.HistoryEntry) bool { return entry.Height == 2 })
	return page, err
}

func TestOnlyArchiveCannotOmitAnEntry(t *testing.T) {
	f := newFixture(t)
	times := f.orderPayments("a", "b", "c")
	hostileURL := f.ledger.StartServer(t, rpc.Config{Backend: omittingBackend{f.ledger}}).URL
	for _, arguments := range [][]string{
		{"history"}, {"history", "--genesis", f.genesisPath}, {"history", "--from", "2"}, {"history", "--to", "2"}, {"history", "--from", "2", "--to", "2"},
		{"history", "--skip-blocks"}, {"history", "--reference", "b"}, {"history", "--since", times[1]}, {"account", "--at", times[1]},
	} {
		if _, err := f.runCommand(append(arguments, f.payee, "--node", f.url)...); err != nil {
			t.Errorf("%v has the error %v at the honest archive", arguments, err)
		}
		if output, err := f.runCommand(append(arguments, f.payee, "--node", hostileURL)...); output != "" || !errors.Is(err, client.ErrInvalid) {
			t.Errorf("%v printed %q with error %v, expected ErrInvalid", arguments, output, err)
		}
	}
}

func TestHistoryFilters(t *testing.T) {
	f := newFixture(t)
	times := f.orderPayments("a", "", "a")
	today := times[0][:len(time.DateOnly)]
	for _, test := range []struct {
		flags   []string
		heights []client.Height
	}{
		{[]string{"--since", times[1]}, []client.Height{2, 3}},
		{[]string{"--until", times[1]}, []client.Height{1, 2}},
		{[]string{"--since", times[1], "--until", times[1]}, []client.Height{2}},
		{[]string{"--since", times[0], "--from", "3"}, []client.Height{3}},
		{[]string{"--until", times[2], "--to", "1"}, []client.Height{1}},
		{[]string{"--since", today, "--until", "2999-01-01"}, []client.Height{1, 2, 3}},
		{[]string{"--until", "1970-01-01"}, nil},
		{[]string{"--since", "2999-01-01"}, nil},
		{[]string{"--reference", "a"}, []client.Height{1, 3}},
		{[]string{"--reference", ""}, []client.Height{2}},
		{[]string{"--reference", "A"}, nil},
	} {
		output, err := f.runCommand(append(test.flags, "history", f.payee, "--node", f.url, "--json")...)
		var heights []client.Height
		for line := range strings.Lines(output) {
			var entry struct{ Height client.Height }
			testutil.RequireNoError(t, json.Unmarshal([]byte(line), &entry))
			heights = append(heights, entry.Height)
		}
		if err != nil || !slices.Equal(heights, test.heights) {
			t.Errorf("%v lists the heights %v with error %v, expected %v", test.flags, heights, err, test.heights)
		}
	}
	f.expectJSON(true, formatLine(`{"time":%q,"fee":1,"reference":"a","payment_id":"0"}`, times[0]), "history", f.payee, "--node", f.url, "--to", "1")
	for expected, flags := range map[string][]string{
		"with a zone":      {"--since", "2030-01-31 12:00:00"},
		"is after --until": {"--since", times[1], "--until", times[0]},
		"at most 32":       {"--reference", strings.Repeat("x", 33)},
		"[csv json]":       {"--csv", "--json"},
	} {
		if _, err := f.runCommand(append(flags, "history", f.payee, "--node", f.url)...); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%v has the error %v, expected one with %q", flags, err, expected)
		}
	}
}

func TestReferenceStaysText(t *testing.T) {
	f := newFixture(t)
	cells := [][2]string{
		{"a,\"b\" é", "a,\"b\" é"}, {"=1+1", "'=1+1"}, {" @x", " '@x"}, {"'x", "''x"}, {"a;-1", "a;'-1"}, {"a-1", "a-1"},
		{"\x1b[2J\u009b\u202e\\", `\x1b[2J\u009b\u202e\\`}, {"a\r\nheight 9\t", `a\r\nheight 9\t`},
	}
	var references []string
	for _, cell := range cells {
		references = append(references, cell[0])
	}
	f.orderPayments(references...)
	outputs := map[string]string{}
	for _, command := range []string{"history", "history --json", "history --csv", "blocks --details", "blocks --details --json"} {
		arguments := append(strings.Fields(command), "--node", f.url)
		if arguments[0] == "history" {
			arguments = append(arguments, f.payee)
		}
		output, err := f.runCommand(arguments...)
		if outputs[command] = output; err != nil || strings.ContainsFunc(output, func(character rune) bool { return character != '\n' && !unicode.IsPrint(character) }) {
			t.Errorf("%s printed %q with error %v, expected only printable characters", command, output, err)
		}
	}
	rows, err := csv.NewReader(strings.NewReader(outputs["history --csv"])).ReadAll()
	if lineCount := strings.Count(outputs["history"], "\n"); err != nil || len(rows) != 1+len(cells) || lineCount != len(cells) {
		t.Fatalf("the history has %d lines and %d rows with error %v, expected %d entries", lineCount, len(rows), err, len(cells))
	}
	for index, line := range slices.Collect(strings.Lines(outputs["history --json"])) {
		var entry struct{ Reference string }
		testutil.RequireNoError(t, json.Unmarshal([]byte(line), &entry))
		if row := rows[1+index]; entry.Reference != cells[index][0] || row[len(row)-1] != cells[index][1] {
			t.Errorf("the reference is %q in JSON and %q in CSV, expected %q", entry.Reference, row[len(row)-1], cells[index])
		}
	}
}

func TestAccountWritesAProofOfItsBalance(t *testing.T) {
	f := newFixture(t)
	times, path := f.orderPayments("a", "b"), filepath.Join(t.TempDir(), "balance.json")
	f.expectJSON(true, formatLine(`{"is_proved":false}`), "account", f.payee, "--node", f.url)
	address := types.FormatAddress(f.ledger.Network.ChainID, rpctest.DeriveKey("account", 1).GetPublicKey())
	for expected, flags := range map[string][]string{
		`"balance":1000020,"spendable_balance":1000020,"entry_count":2,"height":3`: nil,
		`"balance":1000010,"entry_count":1,"height":1,"at":"` + times[0] + `"`:     {"--at", times[0]},
	} {
		lines := formatLine(`{"address":%q,"is_proved":true,%s}`, address, expected)
		f.expectJSON(true, lines, append(flags, "account", address, "--node", f.url, "--genesis", f.genesisPath, "--out", path)...)
		f.expectJSON(true, lines, "verify", path, "--genesis", f.genesisPath)
	}
	if _, err := f.runCommand("account", address, "--node", f.url, "--out", f.genesisPath); err == nil || !strings.Contains(err.Error(), "not replaced") {
		t.Errorf("the error for another file is %v", err)
	}
}

func TestPaymentFileHasAProofOfEitherEnd(t *testing.T) {
	f, directory := newFixture(t), t.TempDir()
	f.ledger.Order(f.ledger.SignTransfer(0, 0, 10))
	f.ledger.AdvanceTime(rpctest.WindowSeconds * time.Second)
	paymentPath, proofPath := filepath.Join(directory, "payment.json"), filepath.Join(directory, "proof.json")
	for paymentID, status := range []client.Status{client.StatusFinal, client.StatusExpired} {
		record := client.PaymentRecord{ChainID: f.ledger.Network.ChainID, Threshold: 33, Transfer: client.Transfer(f.ledger.SignTransfer(0, uint64(paymentID), 10))}
		testutil.RequireNoError(t, os.WriteFile(paymentPath, record.EncodeFile(), 0o600))
		expected := formatLine(`{"status":%q,"id":"%s","amount":10,"threshold_percent":41}`, status, record.Transfer.ComputeID(record.ChainID))
		for _, arguments := range [][]string{{"proof", "--payment-file", paymentPath, "--node", f.url, "--out", proofPath}, {"verify", proofPath, "--genesis", f.genesisPath}} {
			f.expectJSON(status == client.StatusFinal, expected, arguments...)
			if _, err := f.runCommand(arguments...); err != nil && GetExitStatus(err) != exitRejected {
				t.Errorf("%v has the error %v, expected the exit status %d", arguments, err, exitRejected)
			}
		}
	}
}
