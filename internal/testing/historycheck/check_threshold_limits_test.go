//go:build linux

package main

import (
	"slices"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain/membership"
	"github.com/bulrush-network/bulrush/internal/rpc/rpctest"
)

func TestRefusedThresholdMustExceedThatOfAVerifiedTransition(t *testing.T) {
	const rule, limit = "P4-reachable-threshold-refused", int(rpctest.Threshold)
	const message = "threshold unreachable from the anchor: the change to epoch 1 is certified at only 10%"
	ledger := rpctest.NewChain(t, "test")
	ledger.ApplyActions(t, membership.Action{Kind: membership.SetParameter, Name: "transfer_fee", Value: 7})
	var set ValidatorSet
	for _, key := range ledger.Network.Validators.Keys {
		set = append(set, NodeSpec{PublicKey: key.String(), Weight: 1, Threshold: 33})
	}
	for name, test := range map[string]struct {
		modifyCalls  func(refusal, listing *Call)
		expectedRule string
	}{
		"above the limit":     {func(_, _ *Call) {}, ""},
		"at the limit":        {func(refusal, _ *Call) { refusal.Request.Threshold = limit }, rule},
		"the node's own":      {func(refusal, _ *Call) { refusal.Method, refusal.Request.Threshold = "ListAccountTransfers", 0 }, rule},
		"no transition":       {func(_, listing *Call) { listing.Response.Transitions = nil }, rule},
		"outdated transition": {func(_, listing *Call) { listing.Start, listing.End = 0, 0 }, rule},
		"forged transition": {func(_, listing *Call) {
			encoded := listing.Response.Transitions[0]
			flipLastBit(encoded[:len(encoded)-1])
		}, rule},
		"another reason": {func(refusal, _ *Call) { refusal.Response.Message = "not supported" }, "error-code failed_precondition"},
	} {
		refusal := &Call{
			Method: "GetExpiryProofs", Start: time.Minute, End: time.Minute, HTTPStatus: 400,
			Request: Request{Threshold: limit + 1}, Response: Response{Code: "failed_precondition", Message: message},
		}
		listing := &Call{
			Method: "ListTransitions", Start: time.Minute, End: time.Minute, HTTPStatus: 200,
			Request: Request{FirstEpoch: 1}, Response: Response{Transitions: [][]byte{slices.Clone(ledger.GetHistory().EncodeTransitions(1, 1<<20)[0])}},
		}
		test.modifyCalls(refusal, listing)
		checker := checkRecord(&Record{ChainID: ledger.Network.ChainID.String(), Nodes: set, LaterSets: []ValidatorSet{set}, Calls: []*Call{refusal, listing}})
		if isLimited := checker.hasLimitingTransition(refusal, 0, refusal.Request.Threshold); isLimited != (test.expectedRule != rule) {
			t.Errorf("%s: hasLimitingTransition for any epoch is %t", name, isLimited)
		}
		for _, candidate := range []string{rule, "error-code failed_precondition"} {
			if isViolated := len(checker.violations[candidate]) > 0; isViolated != (candidate == test.expectedRule) {
				t.Errorf("%s: the violated rules are %v, expected %q", name, checker.listFailedRules(), test.expectedRule)
			}
		}
	}
}
