package dag_test

import (
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus/dag/dagtest"
)

func TestRuleV2OnlyAProposalOfRoundOneNeedsNoQuorumAfterACheckpoint(t *testing.T) {
	b := dagtest.NewBuilder(t, 1, 1, 1, 1)
	opening := draft{Creator: 1, Round: 1, Phase: proposal}
	b.Graph.Start.Rules = chain.RulesVersion2
	requireRuleViolation(t, b, "V2", "era 0", b.Build(opening))
	b.Graph.Start.Era, b.Graph.Start.Rules = 1, chain.RulesVersion1
	requireRuleViolation(t, b, "V2", "rules version 1", b.Build(opening))
	b.Graph.Start.Rules = chain.RulesVersion2
	requireRuleViolation(t, b, "V2", "witness of round 1", b.Build(draft{Creator: 1, Round: 1, Phase: witness}))
	requireRuleViolation(t, b, "V2", "proposal of round 2", b.Build(draft{Creator: 1, Round: 2, Phase: proposal}))
	requireRuleViolation(t, b, "V2", "proposal of a validator without rank", b.Build(draft{Creator: 0, Round: 1, Phase: proposal}))
	opened := b.Add(opening)
	requireRuleViolation(t, b, "V2", "round 2 without a quorum", b.Build(draft{Creator: 2, Round: 2, Phase: proposal, Cited: units{opened}}))
}
