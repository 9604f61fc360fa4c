package dag_test

import (
	"errors"
	"reflect"
	"slices"
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus/dag"
	"github.com/bulrush-network/bulrush/internal/consensus/dag/dagtest"
	"github.com/bulrush-network/bulrush/internal/testing/testkit"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

func draftConfirmation(proposed, previous *dag.Unit) draft {
	return draft{
		Creator: int(previous.Creator), Round: proposed.Body.Round, Phase: confirmation, Cited: units{previous},
		Vote: proposed.Vote, Proposal: proposed, Attestation: []byte("any content"),
	}
}

func TestSharedBodyShape(t *testing.T) {
	b := dagtest.NewBuilder(t, 1, 1, 1, 1)
	first := b.AddRound(0, 0, 1, 2, 3)
	proposed := b.Add(draft{Creator: 1, Round: 1, Phase: proposal, Cited: first})
	explicit := b.Add(draft{Creator: 2, Round: 1, Phase: confirmation, Cited: first})
	b.Graph.GetBase(proposed)
	for description, modify := range map[string]func(*dag.Candidate){
		"witness":             func(c *dag.Candidate) { c.Header.Body.Phase = witness },
		"another round":       func(c *dag.Candidate) { c.Header.Body.Round++ },
		"another era":         func(c *dag.Candidate) { c.Header.Body.EraID[0]++ },
		"another attestation": func(c *dag.Candidate) { c.Attestation = nil },
		"own proposal":        func(c *dag.Candidate) { c.Header.Creator, c.Header.Sequence = 1, 0 },
	} {
		invalid := draftConfirmation(proposed, first[0])
		invalid.Modify = modify
		requireRuleViolation(t, b, "V0", description, b.Build(invalid))
	}
	requireRuleViolation(t, b, "V0", "no proposal", b.Build(draftConfirmation(explicit, first[0])))
	b.Graph.Start.Rules = chain.RulesVersion0
	requireRuleViolation(t, b, "V0", "rules version 0", b.Build(draftConfirmation(proposed, first[0])))
	if b.Graph.DerivePanorama(proposed, 0, first[0]) != nil {
		t.Error("rules version 0 allows a derived panorama")
	}
	b.Graph.Start.Rules = chain.RulesVersion1
	b.Add(draftConfirmation(proposed, first[0]))
}

func TestSharedBodyWithAMissingDependencyIsNotInvalid(t *testing.T) {
	sender, receiver := dagtest.NewBuilder(t, 1, 1, 1, 1), dagtest.NewBuilder(t, 1, 1, 1, 1)
	_, left, right := addConflictingProposals(sender)
	cited := receiver.AddRound(0, 0, 1, 2, 3)
	cited[1] = left
	for _, creator := range []int{0, 3} {
		cited[creator] = sender.Add(draftConfirmation(left, cited[creator]))
	}
	proposed := sender.Add(draft{Creator: 1, Round: 2, Phase: proposal, Cited: cited})
	late := sender.Build(draftConfirmation(proposed, right))
	for _, step := range []struct {
		missing *dag.Unit
		added   units
	}{{proposed, units{left, cited[0], cited[3], proposed}}, {right, units{right}}} {
		_, err := receiver.Graph.Add(late)
		expected := dag.MissingError{Validator: step.missing.Creator, Entry: step.missing.GetEntry()}
		if missing, isMissing := errors.AsType[*dag.MissingError](err); !isMissing || *missing != expected {
			t.Fatalf("error is %v, expected %v", err, &expected)
		}
		for _, unit := range step.added {
			copyUnit(t, receiver.Graph, sender.Graph, unit)
		}
	}
	_, err := receiver.Graph.Add(late)
	testutil.RequireNoError(t, err)
}

func copyUnit(t *testing.T, destination, source *dag.DAG, unit *dag.Unit) {
	t.Helper()
	_, err := destination.Add(source.GetCandidate(unit, source.GetCitations(unit.Panorama)))
	testutil.RequireNoError(t, err)
}

func TestColumnRestoresTimelyLateAndFirstUnits(t *testing.T) {
	weights := slices.Repeat([]chain.Weight{1}, 10)
	sender, receiver := dagtest.NewBuilder(t, weights...), dagtest.NewBuilder(t, weights...)
	first := sender.AddRound(0, 0, 1, 2, 3, 4, 5, 6, 7, 8)
	// Validator 8 is late, and validator 9 has no unit.
	proposed := sender.Add(draft{Creator: 1, Round: 1, Phase: proposal, Cited: first[:8]})
	var confirmations units
	for _, creator := range []int{0, 9, 3, 8, 2, 7, 5} {
		next := draftConfirmation(proposed, first[min(creator, 8)])
		next.Creator = creator
		confirmations = append(confirmations, sender.Add(next))
	}
	citations := sender.Graph.GetCitations(confirmations[0].Panorama)
	column := sender.Graph.BuildColumn(sender.Graph.GetCandidate(confirmations[0], citations), confirmations[1:])
	if len(column.Links) != 1 || column.Links[0].Creator != 8 || receiver.Graph.ResolveColumn(column) {
		t.Fatalf("links are %v, expected one of validator 8 and no resolution without the proposal", column.Links)
	}
	held := confirmations[2]
	for _, unit := range append(first, proposed, held) {
		copyUnit(t, receiver.Graph, sender.Graph, unit)
	}
	if !receiver.Graph.ResolveColumn(column) || len(column.Members) != 5 {
		t.Fatalf("column has %d members, expected the 5 that the receiver lacks", len(column.Members))
	}
	if !(testkit.Verifier{}).VerifyAll(column.AppendSignatureChecks(nil, receiver.Graph.Validators)) {
		t.Error("a signature check fails")
	}
	for _, member := range column.Members {
		var restored dag.Candidate
		column.FillCandidate(&restored, &member)
		expected := sender.Graph.GetCandidate(sender.Graph.GetLatest(member.Creator), citations)
		if member.Creator == held.Creator || !reflect.DeepEqual(&restored, expected) {
			t.Errorf("member is %+v, expected %+v", restored, expected)
		}
	}
}
