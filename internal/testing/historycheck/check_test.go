//go:build linux

package main

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

type proofFile struct {
	ChainID                  string `json:"chain_id"`
	ID, Outcome, Certificate string
	Index                    int
	Path, Commits            []string
	ExpiryProof              string `json:"expiry_proof"`
	Transfer                 struct {
		ExpiresAt uint64 `json:"expires_at"`
	}
}

func readVector(t *testing.T, name string, value any) {
	content, err := os.ReadFile(filepath.Join("../../payments/proof/testdata/rules2", name))
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, json.Unmarshal(content, value))
}

// verifyVector returns the proof in the file name, and its first commit.
func verifyVector(t *testing.T, name string) (proof proofFile, commit []byte) {
	var genesis struct {
		Validators []struct {
			Key    string
			Weight int
		}
	}
	readVector(t, "genesis.json", &genesis)
	readVector(t, name, &proof)
	record := &Record{ChainID: proof.ChainID, verifiedSignatures: map[string]bool{}}
	for _, validator := range genesis.Validators {
		record.Nodes = append(record.Nodes, NodeSpec{PublicKey: validator.Key, Weight: validator.Weight})
	}
	chain := &CommitChain{Certificate: decodeHex(proof.Certificate)}
	for _, encoded := range proof.Commits {
		chain.Commits = append(chain.Commits, decodeHex(encoded))
	}
	commits, threshold, err := record.verifyCommitChain(chain)
	if err != nil || threshold != 41 {
		t.Fatalf("%s has threshold %d with error %v, expected 41", name, threshold, err)
	}
	commit = bytes.Clone(commits[0])
	flipLastBit(chain.Certificate)
	if _, _, err := record.verifyCommitChain(chain); err == nil {
		t.Errorf("%s is valid with a changed signature", name)
	}
	return proof, commit
}

func TestVerifiersAgreeWithThePublishedVectors(t *testing.T) {
	proof, commit := verifyVector(t, "transfer.json")
	if !verifyOutcome(commit, proof.ID, proof.Outcome, proof.Index, proof.Path) || verifyOutcome(commit, proof.ID, "insufficient_funds", proof.Index, proof.Path) {
		t.Error("expected the path of transfer.json to be valid for its own outcome only")
	}
	proof, commit = verifyVector(t, "expiry.json")
	for expiresAt, expected := range map[uint64]bool{proof.Transfer.ExpiresAt: true, proof.Transfer.ExpiresAt + 1e6: false} {
		if verifyAbsence(proof.ChainID, commit, getSealKey(proof.ID, &Transfer{ExpiresAt: expiresAt}), decodeHex(proof.ExpiryProof)) != expected {
			t.Errorf("validity of the absence with expires_at %d is not %t", expiresAt, expected)
		}
	}
	padding := strings.Repeat("00", 31)
	transfer := &Transfer{
		Sender: "cecc1507dc1ddd7295951c290888f095adb9044d1b73d696e6df065d683bd4fc", Recipient: "03" + padding,
		Amount: 5000, PaymentID: 7, ExpiresAt: 1800000000, MaxFee: 1, Reference: "invoice 7",
	}
	if id, expected := computeTransferID("02"+padding, transfer), "f0b46ccb1c54af6532d009d4fb44f0e22f6d10ac3f6026563047f5311d2993f1"; id != expected {
		t.Errorf("id is %s, expected %s", id, expected)
	}
}

// buildPaymentRecord returns a history in which a sole validator with a standby orders one payment.
func buildPaymentRecord() *Record {
	payer, payee := newWallet("payer"), newWallet("payee")
	record := &Record{
		ChainID: strings.Repeat("02", 32), StartTime: time.Unix(1800000000, 0), Fee: 1, ExpiryWindowSeconds: 60,
		Nodes:    []NodeSpec{{Name: "v0", Weight: 1, Threshold: 33}, {Name: "standby", KeyOwner: "v0", Threshold: 33}},
		Balances: map[string]uint64{payer.address: 9000}, Events: []Event{{Node: 0, Action: "start"}, {Node: 1, Action: "start"}},
	}
	transfer := &Transfer{Recipient: payee.address, Amount: 5000, ExpiresAt: 1800000030, MaxFee: 1}
	payer.signTransfer(record.ChainID, transfer)
	id, receipt := computeTransferID(record.ChainID, transfer), Receipt{BlockTimeMs: record.getWallTimeMs(0), Fee: 1}
	block := Block{Height: 1, Hash: strings.Repeat("00", 32), Threshold: 66, Entries: []Entry{{ID: id, Outcome: "applied"}}, Receipt: receipt}
	block.Commit = make([]byte, commitSize)
	binary.BigEndian.PutUint64(block.Commit, 1)
	binary.BigEndian.PutUint64(block.Commit[commitTimeOffset:], receipt.BlockTimeMs)
	copy(block.Commit[72:], computeOutcomeRoot(block.Entries))
	record.Calls = []*Call{
		{Method: "Submit", Request: Request{Transfers: []*Transfer{transfer}}, Response: Response{Results: []Result{{ID: id, Status: "final", Outcome: "applied", Height: 1, Threshold: 66, Receipt: receipt}}}},
		{Method: "ReadBlocks", Request: Request{Range: &BlockRange{}}, Response: Response{Blocks: []Block{block}, FinalHeight: 1}},
		{Method: "GetAccount", Request: Request{Address: payee.address}, Response: Response{Exists: true, Balance: 5000, SpendableBalance: 4000, EntryCount: 1, Height: 1, Receipt: receipt}},
		{Method: "GetStatus", Response: Response{State: "voting", Threshold: 33, FinalizedHeight: 1}},
		{Method: "GetStatus", Node: 1, Response: Response{State: "observing", Threshold: 33, FinalizedHeight: 1}},
	}
	for index, call := range record.Calls {
		call.HTTPStatus, call.Start, call.End = 200, time.Duration(2*index)*time.Second, time.Duration(2*index+1)*time.Second
	}
	return record
}

func setEpoch(block *Block, epoch uint32) {
	block.Commit = binary.BigEndian.AppendUint32(block.Commit, epoch)
}

func TestCheckerRejectsWrongHistories(t *testing.T) {
	if rules := checkRecord(buildPaymentRecord()).listFailedRules(); len(rules) != 0 {
		t.Fatalf("the unmodified history violates %v", rules)
	}
	for expected, modifyRecord := range map[string]func(*Record){
		"P1-final-result":         func(r *Record) { r.Calls[0].Response.Results[0].Index++ },
		"P11-expired-but-ordered": func(r *Record) { r.Calls[0].Response.Results[0].Status = "expired" },
		"P11-forged":              func(r *Record) { r.Calls[0].Request.Transfers[0].Signature = hex.EncodeToString(make([]byte, 64)) },
		"P11-outside-window":      func(r *Record) { r.ExpiryWindowSeconds = 29 },
		"P11-balance":             func(r *Record) { r.Calls[2].Response.SpendableBalance++ },
		"outcome":                 func(r *Record) { r.Balances[newWallet("payer").address] = 5000 },
		"time-ahead-of-clock":     func(r *Record) { r.StartTime = r.StartTime.Add(-time.Minute) },
		"P3-status-height-falls":  func(r *Record) { r.Calls[3].Response.FinalizedHeight = 0 },
		"P7-two-signers":          func(r *Record) { r.Calls[4].Response.State = "voting" },
		"P3-epoch":                func(r *Record) { setEpoch(&r.Calls[1].Response.Blocks[0], 1) },
		"P4-threshold-above-weight": func(r *Record) {
			setEpoch(&r.Calls[1].Response.Blocks[0], 1)
			r.Nodes = slices.Insert(r.Nodes, 1, NodeSpec{Name: "absent", Weight: 1})
			r.Events, r.LaterSets = r.Events[:1], []ValidatorSet{{{Weight: 3}, {Weight: 1}}}
		},
		// A second home adds no weight.
		"P8-minority-finalizes": func(r *Record) { r.Nodes = append(r.Nodes, NodeSpec{Name: "absent", Weight: 1}) },
	} {
		record := buildPaymentRecord()
		modifyRecord(record)
		if rules := checkRecord(record).listFailedRules(); !slices.ContainsFunc(rules, func(rule string) bool { return strings.Fields(rule)[0] == expected }) {
			t.Errorf("the violated rules are %v, expected %s", rules, expected)
		}
	}
}

func TestPrunedBlockMayBeStoredLaterOnlyAfterItsFirstFetch(t *testing.T) {
	const rule = "pruned-but-stored ReadBlocks"
	for name, test := range map[string]struct {
		fetch                  Event
		wasServed, isViolation bool
	}{
		"fetched after the call":  {fetch: Event{Time: 11 * time.Second, Detail: "1 1"}},
		"fetched before the call": {fetch: Event{Time: 9 * time.Second, Detail: "1 1"}, isViolation: true},
		"other heights fetched":   {fetch: Event{Time: 11 * time.Second, Detail: "2 3"}, isViolation: true},
		"served before the call":  {fetch: Event{Time: 11 * time.Second, Detail: "1 1"}, wasServed: true, isViolation: true},
	} {
		record := buildPaymentRecord()
		test.fetch.Node, test.fetch.Action = 1, "backfill"
		if test.wasServed {
			test.fetch.Node = 0
		}
		record.Events = append(record.Events, test.fetch)
		record.Calls = append(record.Calls, &Call{
			Node: test.fetch.Node, Method: "ReadBlocks", Start: 10 * time.Second, End: 10 * time.Second, HTTPStatus: 400, Request: Request{Range: &BlockRange{FromHeight: 1}},
			Response: Response{Code: "out_of_range", Message: "pruned: after the missing blocks, the earliest height on this node is 2"},
		}, &Call{
			Node: test.fetch.Node, Method: "GetProof", Start: 12 * time.Second, End: 12 * time.Second, HTTPStatus: 404,
			Response: Response{Code: "not_found", Message: "not found; the heights searched are 1 to 1"},
		})
		if rules := checkRecord(record).listFailedRules(); slices.Contains(rules, rule) != test.isViolation {
			t.Errorf("%s: the violated rules are %v, expected isViolation %t", name, rules, test.isViolation)
		}
	}
}

func TestDataLossExcusesOnlyTrueResponses(t *testing.T) {
	submitted := buildPaymentRecord().Calls[0]
	resend := func(status, reason string) Call {
		result := Result{ID: submitted.Response.Results[0].ID, Status: status, Reason: reason, Retryable: true}
		return Call{Method: "Submit", Request: submitted.Request, Response: Response{Results: []Result{result}}}
	}
	readBlocks := func(isStale bool) Call {
		return Call{Method: "ReadBlocks", Request: Request{Range: &BlockRange{Threshold: 50}}, Response: Response{IsStale: isStale}}
	}
	for index, test := range []struct {
		call     Call
		expected string
	}{
		{resend("refused", "catching_up"), ""},
		{resend("refused", "insufficient_funds"), "refused-final-transfer:insufficient_funds"},
		{readBlocks(true), ""},
		{readBlocks(false), "P3-final-height-falls"},
		{Call{
			Method: "LookupTransfer", Request: Request{ID: submitted.Response.Results[0].ID, Threshold: 50}, Response: Response{Result: &Result{Status: "unknown"}},
		}, "P3-final-becomes-pending"},
	} {
		record := buildPaymentRecord()
		test.call.HTTPStatus, test.call.Start, test.call.End = 200, 11*time.Second, 11*time.Second
		record.Events, record.Calls = append(record.Events, Event{Time: 10 * time.Second, Action: "data_loss"}), append(record.Calls, &test.call)
		if rule, _, _ := strings.Cut(strings.Join(checkRecord(record).listFailedRules(), ""), " "); rule != test.expected {
			t.Errorf("row %d violates %q, expected %q", index, rule, test.expected)
		}
	}
}
