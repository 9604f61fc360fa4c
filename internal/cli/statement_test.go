package cli

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/bulrush-network/bulrush/client"
	"github.com/bulrush-network/bulrush/internal/rpc/rpctest"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

func TestStatementAddsUpAndVerifiesOffline(t *testing.T) {
	f := newFixture(t)
	times, path := f.orderPayments("a", "=b", "c", "d"), filepath.Join(t.TempDir(), "statement.json")
	for _, test := range []struct {
		flags []string
		// The statement has the payments with the indexes from start to below end.
		start, end int
	}{
		{nil, 0, 4}, {[]string{"--since", "1970-01-01"}, 0, 4}, {[]string{"--until", times[0]}, 0, 1}, {[]string{"--since", times[3]}, 3, 4},
		{[]string{"--until", "1970-01-01"}, 0, 0}, {[]string{"--since", times[1], "--until", times[2]}, 1, 3},
	} {
		expected := formatLine(`{"kind":"opening","balance":%d,"height":%d}`, rpctest.InitialBalance+10*test.start, test.start)
		for index := test.start; index < test.end; index++ {
			expected = append(expected, fmt.Sprintf(`{"kind":"entry","balance":%d,"time":%q,"amount":10}`, rpctest.InitialBalance+10*(index+1), times[index]))
		}
		expected = append(expected, fmt.Sprintf(`{"kind":"closing","balance":%d}`, rpctest.InitialBalance+10*test.end))
		f.expectJSON(true, expected, append(test.flags, "statement", f.payee, "--node", f.url, "--out", path)...)
		f.expectJSON(true, expected, "verify", path, "--genesis", f.genesisPath)
	}
	output, err := f.runCommand("verify", path, "--genesis", f.genesisPath, "--csv")
	if rows := strings.Split(output, "\n"); err != nil || len(rows) != 6 || rows[1] != times[1]+",1,,,opening_balance,,,,,,1000010" || !strings.HasSuffix(rows[2], ",10,1,'=b,1000020") {
		t.Errorf("the CSV is %q with error %v", output, err)
	}
	if output, err := f.runCommand("statement", f.payee, "--node", f.url, "--csv"); !strings.Contains(output, "\n"+times[0]+",0,,,opening_balance,") {
		t.Errorf("the CSV without --since is %q with error %v, expected the time of the first block at its opening", output, err)
	}
	f.expectError("omit --until", "statement", f.payee, "--node", f.url, "--until", "2999-01-01")
	f.expectError("an earlier --since", "statement", f.payee, "--node", f.url, "--since", "2999-01-01")
	f.expectError("is after --until", "statement", f.payee, "--node", f.url, "--since", times[1], "--until", times[0])
}

func TestChangedStatementFailsVerification(t *testing.T) {
	type object = map[string]any
	f := newFixture(t)
	times, path := f.orderPayments("a", "b", "c", "d"), filepath.Join(t.TempDir(), "statement.json")
	_, err := f.runCommand("statement", f.payee, "--node", f.url, "--since", times[1], "--until", times[2], "--out", path)
	contents, readErr := os.ReadFile(path)
	testutil.RequireNoError(t, errors.Join(err, readErr))
	for name, change := range map[string]func(file, opening, entry object){
		"":                func(_, _, _ object) {},
		"removed entry":   func(file, _, _ object) { file["entries"] = slices.Delete(file["entries"].([]any), 1, 2) },
		"amount":          func(_, _, entry object) { entry["transfer"].(object)["amount"] = 11 },
		"reference":       func(_, _, entry object) { entry["transfer"].(object)["reference"] = "x" },
		"outcome":         func(_, _, entry object) { entry["outcome"] = "insufficient_funds" },
		"opening balance": func(_, opening, _ object) { opening["balance"] = rpctest.InitialBalance },
		"hidden entry":    func(_, opening, _ object) { opening["height"], opening["balance"] = 2, rpctest.InitialBalance+20 },
		"earlier period":  func(_, opening, _ object) { opening["time_ms"] = 1 },
		"no period":       func(_, opening, _ object) { delete(opening, "time_ms") },
		"exchanged ends":  func(file, opening, _ object) { file["opening"], file["closing"] = file["closing"], opening },
	} {
		var file object
		testutil.RequireNoError(t, json.Unmarshal(contents, &file))
		change(file, file["opening"].(object), file["entries"].([]any)[1].(object))
		changed, err := json.Marshal(file)
		testutil.RequireNoError(t, errors.Join(err, os.WriteFile(path, changed, 0o600)))
		if output, err := f.runCommand("verify", path, "--genesis", f.genesisPath); errors.Is(err, client.ErrInvalid) == (name == "") || (output == "") == (name == "") {
			t.Errorf("with the change %q, verify printed %q with error %v", name, output, err)
		}
	}
}

func TestHistoryListsTheNewestEntryFirstOnRequest(t *testing.T) {
	f := newFixture(t)
	times := f.orderPayments("a", "b", "c")
	f.expectJSON(true, []string{`{"reference":"c"}`, `{"reference":"b"}`}, "history", f.payee, "--node", f.url, "--newest-first", "--since", times[1])
}
