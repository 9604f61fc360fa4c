//go:build linux

package main

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
)

// This file follows "Changes of the validator set" of docs/threat-model.md. Every node's anchor is the genesis.

// maxTransitionAge limits how long before a refusal its transition was listed, since a heavier certificate can raise its threshold.
const maxTransitionAge = 5 * time.Second

var limitingEpochPattern = regexp.MustCompile(`threshold unreachable from the anchor: the change to epoch (\d+) `)

// parseLimitingEpoch returns the epoch whose transition response gives as the reason of its refusal, or 0.
func parseLimitingEpoch(response *Response) (epoch int) {
	if match := limitingEpochPattern.FindStringSubmatch(response.Message); match != nil && response.Code == "failed_precondition" {
		epoch, _ = strconv.Atoi(match[1])
	}
	return epoch
}

// getUnlimitedState returns the state that status would have with a later anchor. A node that has lost data reports
// catching_up for good if a transition limits its own threshold, because its finalized_height may have fallen.
func getUnlimitedState(status *Response) string {
	if status.State != "catching_up" || !strings.HasPrefix(status.Reason, "finalized_height may be lower") || !limitingEpochPattern.MatchString(status.Reason) {
		return status.State
	}
	return map[bool]string{true: "voting", false: "observing"}[status.IsVoting]
}

// verifyTransition returns the threshold of the transition to epoch, from the signatures of its certificates.
func (r *Record) verifyTransition(epoch int, encoded []byte) (threshold int, err error) {
	defer func() {
		if failure := recover(); failure != nil {
			err = fmt.Errorf("%v", failure)
		}
	}()
	reader, oldSet, newSet := &byteReader{encoded}, r.listSets()[epoch-1], r.listSets()[epoch]
	reader.readBytes(reader.readVarint())
	commits, threshold, err := r.verifyCommitChain(&CommitChain{Certificate: reader.readBytes(reader.readVarint())})
	if err != nil {
		return 0, err
	}
	requireProof(getCommitEpoch(commits[0]) == epoch-1, "the certificate is of another epoch")
	first, weight, total := &byteReader{reader.readBytes(reader.readVarint())}, 0, oldSet.getTotalWeight()
	if len(first.remaining) > 0 {
		first.readCommit()
		for _, signed := range r.readHeaders(newSet, first) {
			if old := oldSet[signed.creator]; old.PublicKey == newSet[signed.creator].PublicKey {
				weight += old.Weight
			}
		}
	}
	return max(threshold, 100*(3*weight-total)/(3*total)), nil
}

// hasLimitingTransition reports whether a recent listing has a verified transition to epoch below threshold. The epoch 0 selects any.
func (k *Checker) hasLimitingTransition(call *Call, epoch, threshold int) bool {
	first, _ := slices.BinarySearchFunc(k.Calls, call.Start-maxTransitionAge, func(other *Call, end time.Duration) int { return cmp.Compare(other.End, end) })
	for _, listing := range k.Calls[first:] {
		for index, encoded := range listing.Response.Transitions {
			if listedEpoch := listing.Request.FirstEpoch + index; epoch == 0 || epoch == listedEpoch {
				if limit, err := k.verifyTransition(listedEpoch, encoded); err == nil && limit < threshold {
					return true
				}
			}
		}
	}
	return false
}

// checkThresholdRefusal requires a recorded transition to epoch whose threshold is below that of call.
func (k *Checker) checkThresholdRefusal(call *Call, epoch int) {
	threshold := getThreshold(call)
	if call.Method == "ListAccountTransfers" {
		threshold = cmp.Or(call.Request.Threshold, k.Nodes[call.Node].Threshold)
	}
	k.expect(k.hasLimitingTransition(call, epoch, threshold), "P4-reachable-threshold-refused", call, "no transition to epoch %d is below %d%%: %s", epoch, threshold, call.Response.Message)
	var height uint64
	switch call.Method {
	case "LookupTransfer":
		height = k.positions[call.Request.ID].Height
	case "ReadBlocks":
		height = max(call.Request.Range.FromHeight, 1)
	}
	if block := k.blocks[height]; block != nil {
		// After a loss of data, a node may get a lighter certificate of the transition. That limits no earlier block.
		rule := map[bool]string{true: "P3-final-becomes-unreachable", false: "unreachable-after-the-change"}[getCommitEpoch(block.Commit) < epoch]
		k.expectNotReported(call, rule, height, threshold, call.Response.Message)
	}
}
