package checker

import (
	"slices"
	"testing"

	"github.com/bulrush-network/bulrush/internal/testing/testbed/report"
	"github.com/bulrush-network/bulrush/internal/testing/testbed/scenario"
)

func TestEachReinstatementLeavesOneEvidenceRecord(t *testing.T) {
	const reinstatementCount = 2
	for recordCount := range reinstatementCount + 2 {
		f := newFixture(t)
		reinstatement := scenario.Fault{Kind: scenario.FaultReinstate, Group: f.Plan.Nodes[bomberNode].Group.Name}
		f.Plan.Faults = append(f.Plan.Faults, slices.Repeat([]scenario.Fault{reinstatement}, reinstatementCount)...)
		for index := range f.Nodes {
			f.Nodes[index].Evidence = slices.Repeat(f.Nodes[index].Evidence, recordCount)
		}
		isViolated := slices.ContainsFunc(f.checkRecord().Violations, func(violation report.Violation) bool { return violation.Rule == "wrong_evidence_count" })
		if isViolated != (recordCount != reinstatementCount) {
			t.Errorf("isViolated is %t with %d records after %d reinstatements", isViolated, recordCount, reinstatementCount)
		}
	}
}
