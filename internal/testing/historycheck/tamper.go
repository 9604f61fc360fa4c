//go:build linux

package main

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"time"
)

// checkTampering modifies one call at a time and requires one more violation of the expected rule.
func checkTampering(path string) (exitCode int) {
	record := readRecord(path)
	baseline := checkRecord(record)
	getResult := func(call *Call, status string) *Result {
		if call.Method == "Submit" && len(call.Response.Results) > 0 && call.Response.Results[0].Status == status {
			return &call.Response.Results[0]
		}
		return &Result{}
	}
	// modifyCall gets a copy of a call, and returns false if the modification does not apply to it.
	modifications := []struct {
		rule       string
		modifyCall func(call *Call, response *Response) bool
	}{
		{"P1-final-result", func(call *Call, _ *Response) bool { r := getResult(call, "final"); r.Height++; return r.ID != "" }},
		{"P1-final-result", func(call *Call, _ *Response) bool {
			r := getResult(call, "final")
			wasOverdraft := r.Outcome == "insufficient_funds"
			r.Outcome = "applied"
			return wasOverdraft
		}},
		{"P4-threshold", func(call *Call, _ *Response) bool {
			r := getResult(call, "final")
			r.Threshold = 32
			return r.ID != "" && getThreshold(call) == 33
		}},
		{"path", func(call *Call, _ *Response) bool {
			r := getResult(call, "final")
			slices.Reverse(r.Path)
			return len(r.Path) > 1
		}},
		{"refused-final-transfer", func(call *Call, _ *Response) bool {
			r := getResult(call, "final")
			r.Status, r.Reason, r.Retryable = "refused", "overloaded", true
			return r.ID != "" && baseline.getReportedHeight(call, 1).height > r.Height
		}},
		{"refused-but-ordered", func(call *Call, _ *Response) bool {
			r := getResult(call, "unknown")
			r.Status, r.Reason = "refused", "no_quorum"
			return r.ID != "" && call.Tag == "single"
		}},
		{"P11-accepted-not-final", func(call *Call, _ *Response) bool {
			r := getResult(call, "refused")
			r.Status, r.Reason = "unknown", "timeout"
			return r.ID != "" && call.Tag == "single" && !baseline.hasEvent(call.Node, "exit", call.Start, call.End+8*time.Second) && baseline.hasEvent(call.Node, "expect_finality", call.End, call.End+3*time.Second)
		}},
		{"P11-expired-but-ordered", func(call *Call, _ *Response) bool {
			r := getResult(call, "final")
			r.Status = "expired"
			return r.ID != ""
		}},
		{"receipt", func(call *Call, _ *Response) bool { r := getResult(call, "final"); r.Fee++; return r.ID != "" }},
		{"expiry-proof", func(_ *Call, r *Response) bool { return len(r.Proofs) > 0 && flipLastBit(r.Proofs[0].Absence) }},
		{"account-proof", func(_ *Call, r *Response) bool { return flipLastBit(r.Proof) }},
		{"fresh-read", func(call *Call, r *Response) bool { r.Height /= 2; return call.Request.WaitForNewBlocks }},
		{"transfer-parameters", func(call *Call, r *Response) bool { r.ExpiresAt++; return call.Method == "GetTransferParameters" }},
		{"result-order", func(_ *Call, r *Response) bool { slices.Reverse(r.Results); return len(r.Results) > 3 }},
		{"P11-balance", func(_ *Call, r *Response) bool { r.Balance++; return r.Exists }},
		{"stale-balance", func(call *Call, r *Response) bool {
			r.Height, r.EntryCount, r.Balance = 0, 0, record.Balances[call.Request.Address]
			return r.Exists && r.Balance > 0 && !call.Request.WithProof
		}},
		{"P2-single-order", func(call *Call, r *Response) bool {
			if len(r.Blocks) > 1 {
				r.Blocks[0].Hash = r.Blocks[1].Hash
			}
			return len(r.Blocks) > 1 && call.Request.Range.HeadersOnly
		}},
		{"outcome", func(_ *Call, r *Response) bool {
			for _, block := range r.Blocks {
				for index := range block.Entries {
					block.Entries[index].Outcome = "insufficient_funds"
				}
			}
			return len(r.Blocks) > 8 && len(r.Blocks[0].Entries) > 0
		}},
		{"P11-applied-twice", func(_ *Call, r *Response) bool {
			for index := range r.Blocks {
				r.Blocks[index].Entries = slices.Repeat(r.Blocks[index].Entries, 2)
			}
			return len(r.Blocks) > 8 && len(r.Blocks[0].Entries) > 0
		}},
		{"P11-forged", func(call *Call, _ *Response) bool {
			if call.Tag == "single" {
				call.Request.Transfers[0].Signature = strings.Repeat("11", 64)
			}
			return call.Tag == "single" && getResult(call, "unknown").ID != ""
		}},
		{"prefix", func(call *Call, r *Response) bool {
			slices.Reverse(r.Blocks)
			return len(r.Blocks) > 1 && call.Tag == ""
		}},
		{"P3-final-height-falls", func(call *Call, r *Response) bool {
			r.FinalHeight /= 2
			return r.FinalHeight > 10 && len(r.Blocks) == 0 && call.Method == "ReadBlocks"
		}},
		{"P3-status-height-falls", func(_ *Call, r *Response) bool { r.FinalizedHeight /= 2; return r.State == "voting" }},
		{"P1-lost-height", func(_ *Call, r *Response) bool { r.FinalizedHeight += 100000; return r.State == "voting" }},
		{"P3-final-becomes-pending", func(call *Call, r *Response) bool {
			isOld := r.Result != nil && r.Result.Height > 0 && baseline.getReportedHeight(call, getThreshold(call)).height > r.Result.Height
			r.Result = &Result{Status: "unknown", Reason: "pending"}
			return isOld
		}},
		{"not-found-in-searched-heights", func(call *Call, r *Response) bool {
			wasFinal := r.Result != nil && r.Result.Height > 0
			call.HTTPStatus, *r = 404, Response{Code: "not_found", Message: "the heights searched are 1 to 999999"}
			return wasFinal
		}},
		{"history", func(_ *Call, r *Response) bool {
			r.Entries = r.Entries[min(1, len(r.Entries)):]
			return len(r.Entries) > 0
		}},
		{"history-incomplete", func(call *Call, r *Response) bool {
			isOld := r.Next != nil && len(r.Entries) > 5 && r.Next.Height+200 < baseline.lastBlock
			r.Next = nil
			return isOld
		}},
		{"proof", func(_ *Call, r *Response) bool { return r.CommitChain != nil && flipLastBit(r.CommitChain.Certificate) }},
		{"proof", func(_ *Call, r *Response) bool { return r.CommitChain != nil && flipLastBit(r.CommitChain.SummitProof) }},
		{"P4-proof-threshold", func(call *Call, r *Response) bool {
			call.Request.Threshold = 66
			_, threshold, _ := record.verifyCommitChain(r.CommitChain)
			return threshold > 0 && threshold < 66
		}},
		{"P7-evidence", func(call *Call, r *Response) bool { r.Evidence = []Evidence{{}}; return call.Method == "ListEvidence" }},
		{"P9-halted", func(call *Call, r *Response) bool { r.State = "halted"; return call.Method == "GetStatus" }},
		{"readyz", func(call *Call, _ *Response) bool { call.HTTPStatus = 503; return call.Method == "/readyz" }},
		{"P8-no-resumption", func(call *Call, _ *Response) bool {
			r := getResult(call, "final")
			r.Status, r.Reason = "unknown", "timeout"
			return call.Tag == "probe" && r.ID != ""
		}},
		{"P8-minority-finalizes", func(call *Call, r *Response) bool {
			r.FinalizedHeight = baseline.lastBlock
			weight, total := baseline.findGreatestShare(record.listSets(), call.Node, call.Start, call.End)
			return r.State == "no_quorum" && 3*weight <= 2*total
		}},
	}
	countViolations := func(checker *Checker, rule string) (count int) {
		for name, messages := range checker.violations {
			if strings.Fields(name)[0] == rule {
				count += len(messages)
			}
		}
		return count
	}
	for _, modification := range modifications {
		verdict := "NOT APPLICABLE"
		for index, original := range slices.Backward(record.Calls) {
			if len(original.Request.Transfers) > 20 || !original.isSuccess() {
				continue
			}
			modified := new(Call)
			encoded, _ := json.Marshal(original)
			requireSuccess(json.Unmarshal(encoded, modified))
			if modification.modifyCall(modified, &modified.Response) {
				record.Calls[index] = modified
				verdict = map[bool]string{true: "rejected", false: "ACCEPTED"}[countViolations(checkRecord(record), modification.rule) > countViolations(baseline, modification.rule)]
				record.Calls[index] = original
				break
			}
		}
		fmt.Println(modification.rule, verdict)
		if verdict != "rejected" {
			exitCode = 1
		}
	}
	return exitCode
}

func flipLastBit(content []byte) (isFlipped bool) {
	if len(content) > 0 {
		content[len(content)-1] ^= 1
	}
	return len(content) > 0
}
