//go:build linux

package main

import (
	"fmt"
	"maps"
	"slices"
	"time"
)

// tamperTests lists modifications of a passing record, each with the rule that must reject it.
var tamperTests = []struct {
	description, expectedRule string
	modifyRecord              func(*Record)
}{
	{"one node returns another block hash", "P2-single-order", func(r *Record) {
		read := findLast(r.BlockReads, func(read BlockRead) bool { return len(read.Digests) > 0 })
		block := r.Blocks[read.Digests[0]]
		block.Hash = r.ChainID
		r.Blocks["modified"], read.Digests[0] = block, "modified"
	}},
	{"a response skips a block", "P3-prefix", func(r *Record) {
		read := findLast(r.BlockReads, func(read BlockRead) bool { return len(read.Digests) > 1 })
		read.Digests = read.Digests[1:]
	}},
	{"two entries are swapped on all nodes", "P3-commit-chain", func(r *Record) {
		entries := findEntries(r)
		entries[0], entries[1] = entries[1], entries[0]
	}},
	{"a final height decreases", "P3-retraction", func(r *Record) {
		findLast(r.BlockReads, func(read BlockRead) bool { return read.IsAudit }).FinalHeight -= 30
	}},
	{"a final result has another height", "P1-durability", func(r *Record) { findFinalResult(r).Height++ }},
	{"a final result is below the requested threshold", "P4-threshold", func(r *Record) { findFinalResult(r).Threshold = 0 }},
	{"a transfer is ordered twice", "P11-at-most-once", func(r *Record) { findEntries(r)[1] = findEntries(r)[0] }},
	{"an ordered transfer has another signature", "P11-forgery", func(r *Record) {
		entries := findEntries(r)
		entries[0].Transfer.Signature = entries[1].Transfer.Signature
		r.Transfers[entries[0].ID] = entries[0].Transfer
	}},
	{"an overdraft is applied", "P11-outcome", func(r *Record) {
		entry := &findEntries(r)[0]
		entry.Transfer.Amount, entry.Outcome = 1<<52, "applied"
	}},
	{"a balance is off by one", "P11-balance", func(r *Record) { r.AccountReads[len(r.AccountReads)/2].Account.Balance++ }},
	{"an ordered transfer has only refusals", "refused-but-ordered", func(r *Record) {
		for _, submission := range r.Submissions {
			for index := range submission.Results {
				submission.Results[index] = Result{Status: "refused", Reason: "overloaded"}
			}
		}
	}},
	{"an accepted transfer is in no block", "P11-accepted-not-final", func(r *Record) {
		recoveryTime := r.Expectations[len(r.Expectations)-1].Start
		r.Transfers["absent"] = Transfer{Sender: "absent", ExpiresAt: 1 << 40}
		r.Submissions = append(r.Submissions, Submission{Call{0, recoveryTime, recoveryTime}, defaultThreshold, []string{"absent"}, []Result{{Status: "unknown", Reason: "timeout"}}, false})
	}},
	{"evidence names an honest key", "P7-evidence", func(r *Record) { r.Evidence = append(r.Evidence, EvidenceRead{PublicKey: r.Nodes[0].PublicKey}) }},
	{"a finalizing node is declared isolated", "P8-minority-finalized", func(r *Record) {
		r.Expectations = append(r.Expectations, Expectation{Kind: kindMinority, Nodes: []int{0}, End: time.Hour})
	}},
	{"the first block follows a heal by over 10 s", "P8-resumption", func(r *Record) {
		r.Expectations[0].Kind, r.Expectations[0].Start = kindResumption, -maxResumptionTime
	}},
	{"a node reports no new block", "P9-stall", func(r *Record) {
		r.BlockReads = slices.DeleteFunc(r.BlockReads, func(read BlockRead) bool { return read.Node == 0 })
	}},
	{"no validator votes", "P9-return", func(r *Record) {
		for index := range r.StatusReads {
			r.StatusReads[index].Status.State = "observing"
		}
	}},
	{"an ordered transfer is reported as expired", "P11-expired-but-ordered", func(r *Record) { findFinalResult(r).Status = "expired" }},
	{"a valid transfer is refused for good", "refusal-of-valid-transfer", func(r *Record) {
		*findFinalResult(r) = Result{Status: "refused", Reason: "invalid_signature"}
	}},
	{"a transfer is ordered at its expiry", "P11-window", func(r *Record) {
		block := findBlock(r)
		block.Entries[0].Transfer.ExpiresAt = block.TimeMs / 1000
	}},
	{"a transfer is ordered before its window", "P11-window", func(r *Record) {
		block := findBlock(r)
		block.Entries[0].Transfer.ExpiresAt = block.TimeMs/1000 + r.WindowSeconds + 1
	}},
	{"a seal has another root", "P11-seal", func(r *Record) { findBlock(r).Commit[commitSize-1] ^= 1 }},
	{"a final result has another path", "P11-proof", func(r *Record) { findFinalResult(r).Path = []string{r.ChainID} }},
	{"an absence proof has another range", "P11-proof", func(r *Record) { r.Absences[0].Absence[keySize-1] ^= 1 }},
	{"an absence proof is used for an ordered transfer", "P11-proof", func(r *Record) { r.Absences[0].ID = findEntries(r)[0].ID }},
	{"a certificate has a wrong signature", "P11-proof", func(r *Record) {
		certificate := r.Certificates[0].Certificate
		certificate[len(certificate)-40] ^= 1
	}},
	{"no expiry has a proof", "P11-unsettled", func(r *Record) { r.Absences = nil }},
	{"no commit has a certificate", "P11-unsettled", func(r *Record) { r.Certificates = nil }},
	{"a final result has another fee", "P11-receipt", func(r *Record) { findFinalResult(r).Fee++ }},
	{"a fee exceeds max_fee", "P11-fee", func(r *Record) { findEntries(r)[0].Transfer.MaxFee = r.Fee - 1 }},
	{"an entry count is off by one", "P11-balance", func(r *Record) { r.AccountReads[len(r.AccountReads)/2].Account.EntryCount++ }},
	{"a fee is not credited to the treasury", "P11-supply", func(r *Record) { r.Exports[0].Supply -= r.Fee }},
	{"an export has other balances", "P11-supply", func(r *Record) { r.Exports[0].Digest = r.ChainID }},
	{"an ordered transfer of the payer is in no payment file", "P11-payout-once", func(r *Record) {
		r.Payouts = &PayoutRecord{Payer: findEntries(r)[0].Transfer.Sender}
	}},
	{"a payout is not ordered", "P11-payout-once", func(r *Record) { r.Payouts = &PayoutRecord{StoredIDs: []string{r.Absences[0].ID}} }},
}

func findLast[Value any](values []Value, matches func(Value) bool) *Value {
	for index, value := range slices.Backward(values) {
		if matches(value) {
			return &values[index]
		}
	}
	panic(harnessError{fmt.Errorf("the record has no matching element of type %T", values)})
}

func findFinalResult(r *Record) *Result {
	return &findLast(r.Submissions, func(submission Submission) bool {
		return len(submission.Results) > 0 && submission.Results[0].Status == "final"
	}).Results[0]
}

// findBlock returns a block with at least two entries, whose slices are those of r. The choice is deterministic.
func findBlock(r *Record) Block {
	return r.Blocks[*findLast(slices.Sorted(maps.Keys(r.Blocks)), func(digest string) bool { return len(r.Blocks[digest].Entries) > 1 })]
}

func findEntries(r *Record) []Entry { return findBlock(r).Entries }

func runTamperTests(path string) (exitCode int) {
	checkModifiedCopy := func(modifyRecord func(*Record)) map[string][]string {
		record, err := readRecord(path)
		requireSuccess(err)
		modifyRecord(record)
		return checkRecord(record).violations
	}
	if violations := checkModifiedCopy(func(*Record) {}); len(violations) > 0 {
		requireSuccess(fmt.Errorf("record %s violates %d rules, expected 0", path, len(violations)))
	}
	for _, test := range tamperTests {
		verdict := "detected"
		if len(checkModifiedCopy(test.modifyRecord)[test.expectedRule]) == 0 {
			verdict, exitCode = "MISSED", exitViolation
		}
		fmt.Printf("%-8s %-24s %s\n", verdict, test.expectedRule, test.description)
	}
	return exitCode
}
