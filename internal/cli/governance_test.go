package cli

import (
	"bytes"
	"context"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain/membership"
	"github.com/bulrush-network/bulrush/internal/rpc"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/rpc/rpctest"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
	"github.com/bulrush-network/bulrush/types"
)

// saveKey returns the path of the key DeriveKey(label, index), and its public key as keygen prints it.
func (f *fixture) saveKey(label string, index int) (path, publicKey string) {
	key := rpctest.DeriveKey(label, index)
	path = filepath.Join(f.t.TempDir(), label+".key")
	testutil.RequireNoError(f.t, key.Save(path))
	return path, types.FormatPortableAddress(key.GetPublicKey())
}

// expectText checks that the output of a command, or its error unless isSuccess, contains expected.
func (f *fixture) expectText(isSuccess bool, expected string, arguments ...string) {
	f.t.Helper()
	output, err := f.runCommand(arguments...)
	if err != nil {
		output = err.Error()
	}
	if (err == nil) != isSuccess || !strings.Contains(output, expected) {
		f.t.Fatalf("%v gives %q, expected success %t and %q", arguments, output, isSuccess, expected)
	}
}

func TestGovernanceChangeGoesFromSignerToSigner(t *testing.T) {
	f, directory := newFixture(t), t.TempDir()
	firstPath, first := f.saveKey("governance", 0)
	secondPath, second := f.saveKey("governance", 1)
	change, later, copied := filepath.Join(directory, "change.json"), filepath.Join(directory, "later.json"), filepath.Join(directory, "copy.json")
	propose := []string{"governance", "propose", "--node", f.url, "--out"}
	f.expectText(true, "2. Set the parameter transfer_fee to 3.", append(propose, change, "--set-governance", "2:"+first+","+second, "--set-parameter", "transfer_fee=3")...)
	f.expectText(false, "already exists", append(propose, change, "--halt")...)
	f.expectText(false, "(under_signed)", "governance", "submit", change, "--node", f.url)
	f.expectText(true, "has 0 signatures", "governance", "sign", change)
	f.expectText(true, "full control of the chain to 2 of the keys "+first, "governance", "sign", change, "--key", firstPath)
	f.expectText(true, "It began epoch 1.", "governance", "submit", change, "--node", f.url)
	f.expectText(false, "(replayed)", "governance", "submit", change, "--node", f.url)

	for expected, action := range map[string][]string{
		"no validator named v9": {"--remove", "v9"}, "no decimal integer": {"--set-weight", "v0=0x10"}, "cannot be changed": {"--set-parameter", "window=5"},
		"--allow-heavy-validator": {"--set-weight", "v0=2"}, "invalid address": {"--reinstate", "v0=" + first[:len(first)-1]}, "at least one action": nil,
	} {
		f.expectText(false, expected, append(append(propose, later), action...)...)
	}
	f.expectText(true, "Governance change 1", append(propose, later, "--remove", "v3")...)
	contents, err := os.ReadFile(later)
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, os.WriteFile(copied, append([]byte("\ufeff"), bytes.ReplaceAll(contents, []byte("\n"), []byte("\r\n"))...), 0o600))
	f.expectText(true, "Remove the validator v3.", "governance", "sign", later, "--key", firstPath)
	f.expectText(true, "has 1 signature", "governance", "sign", copied, "--key", secondPath)
	f.expectText(false, "different changes", "governance", "submit", later, change, "--node", f.url)
	f.expectText(true, "with 2 signatures", "governance", "submit", later, copied, "--node", f.url)
	f.expectJSON(true, []string{`{"epoch":2,"next_sequence":2}`}, "governance", "list", "--node", f.url)
	f.expectJSON(true, []string{`{"name":"v0"}`, `{"name":"v1"}`, `{"name":"v2","is_banned":false}`}, "validators", "--node", f.url)
	f.expectJSON(true, []string{`{"ready_weight":0,"required_weight":3,"total_weight":3}`}, "upgrade", "status", "--node", f.url)

	contents, err = os.ReadFile(later)
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, os.WriteFile(later, bytes.Replace(contents, []byte(`"v3"`), []byte(`"v2"`), 1), 0o600))
	f.expectText(false, "(bad_signature)", "governance", "sign", later, "--key", secondPath)
}

func TestWrongSignaturesDoNotSpoilAChangeFile(t *testing.T) {
	f, directory := newFixture(t), t.TempDir()
	governancePath, _ := f.saveKey("governance", 0)
	foreignPath, _ := f.saveKey("foreign", 0)
	change, damaged := filepath.Join(directory, "change.json"), filepath.Join(directory, "damaged.json")
	f.expectText(true, "Remove", "governance", "propose", "--node", f.url, "--out", change, "--remove", "v1")
	f.expectText(true, "has 1 signature", "governance", "sign", change, "--key", foreignPath)
	f.expectText(false, "0 of the 1 governance keys have signed", "governance", "submit", change, "--node", f.url)
	f.expectText(true, "has 2 signatures", "governance", "sign", change, "--key", governancePath)

	// In the copy, the signature of the governance key is invalid, and so must not replace the valid one.
	file, approvals, err := readChangeFile(change)
	testutil.RequireNoError(t, err)
	for _, approval := range approvals {
		if approval.Key == rpctest.DeriveKey("governance", 0).GetPublicKey() {
			approval.Signature[0] ^= 1
		}
		file.AddApproval(approval)
	}
	testutil.RequireNoError(t, file.createFile(damaged))
	f.expectText(true, "has 1 signature", "governance", "sign", damaged)
	f.expectText(false, "(under_signed)", "governance", "submit", damaged, "--node", f.url)
	f.expectText(true, "with 1 signature. It began epoch 1.", "governance", "submit", change, damaged, "--node", f.url)
}

func TestProposeReportsWhenTheChurnLimitPermitsAChange(t *testing.T) {
	f, directory := newFixture(t), t.TempDir()
	propose := func(name string, arguments ...string) []string {
		return append([]string{"governance", "propose", "--node", f.url, "--allow-heavy-validator", "--out", filepath.Join(directory, name)}, arguments...)
	}
	// The period permits the weight 4 to join, of which this change uses 3.
	f.ledger.AdvanceTime(0)
	f.ledger.ApplyActions(t, membership.Action{Kind: membership.SetWeight, Name: "v0", Weight: 4})
	periodEnd := membership.FormatSeconds(f.ledger.GetHistory().GetLatest().State.GetChurnPeriodEnd())
	if output, err := f.runCommand(propose("now.json", "--set-weight", "v1=2")...); err != nil || strings.Contains(output, "churn") {
		t.Errorf("a change within the limit gives %q with error %v, expected no delay", output, err)
	}
	f.expectText(true, "The churn limit refuses it before "+periodEnd, propose("later.json", "--set-weight", "v1=3")...)
	f.expectText(false, "(churn_limit)", propose("expired.json", "--set-weight", "v1=3", "--expires-in", "1h")...)
	f.expectText(false, "(churn_limit)", propose("never.json", "--set-weight", "v1=9")...)
}

// absentBackend has one inactive validator. Like an observer, it accepts the first change without applying it.
type absentBackend struct {
	*rpctest.Chain
	submitCount atomic.Int64
}

func (b *absentBackend) SubmitChange(context.Context, *membership.Change) error {
	if b.submitCount.Add(1) == 1 {
		return nil
	}
	return &membership.Refusal{Cause: membership.CauseNoActiveQuorum}
}

func (b *absentBackend) ListValidators() api.ValidatorList {
	list := b.Chain.ListValidators()
	list.Validators[0].IsActive = false
	return list
}

func TestPendingChangeIsNotReportedAsRefused(t *testing.T) {
	f, change := newFixture(t), filepath.Join(t.TempDir(), "change.json")
	keyPath, _ := f.saveKey("governance", 0)
	backend := &absentBackend{Chain: f.ledger}
	url := f.ledger.StartServer(t, rpc.Config{Backend: backend}).URL
	f.expectText(true, "Remove", "governance", "propose", "--node", url, "--out", change, "--remove", "v1")
	f.expectText(true, "Remove", "governance", "sign", change, "--key", keyPath)
	results := make(chan error, 1)
	go func() {
		_, err := f.runCommand("governance", "submit", change, "--node", url)
		results <- err
	}()
	testutil.WaitUntil(t, time.Minute, "the node refuses the repeated change", func() bool { return backend.submitCount.Load() > 1 })
	f.expectText(false, "change does not apply now (no_active_quorum)", "governance", "submit", change, "--node", url)
	f.expectText(false, "from another one can apply it until", "governance", "submit", change, "--node", url)
	f.expectText(true, "It began epoch 1.", "governance", "submit", change, "--node", f.url)
	testutil.RequireNoError(t, <-results)
}

func TestOperatorSetsItsKeyAndRotatesOffline(t *testing.T) {
	f, change := newFixture(t), filepath.Join(t.TempDir(), "change.json")
	nodePath, _ := f.saveKey("test", 3)
	operatorPath, operator := f.saveKey("operator", 3)
	newPath, newKey := f.saveKey("new", 3)
	f.expectText(false, "0 validators", "validator", "leave", "--node", f.url, "--operator-key", operatorPath)
	f.expectText(true, "It began epoch 1.", "validator", "set-operator-key", "--node", f.url, "--key", nodePath, "--operator-key", operator)
	rotate := []string{"validator", "rotate-key", "--node", f.url, "--operator-key", operator, "--new-key", newPath}
	f.expectText(false, "cannot sign", rotate...)
	f.expectText(true, "Move the validator v3 to the consensus key "+newKey, append(rotate, "--out", change)...)
	f.expectText(true, "has 2 signatures", "governance", "sign", change, "--key", operatorPath)
	f.expectText(true, "It began epoch 2.", "governance", "submit", change, "--node", f.url)
	f.expectText(true, "Withdraw the validator v3", "validator", "leave", "--node", f.url, "--operator-key", operatorPath)
}
