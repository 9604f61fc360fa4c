package consensus

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus/dag"
)

// maxDescribedCommitHashes bounds the result of DescribeCommitConflict, since each hostile validator can add hashes.
const maxDescribedCommitHashes = 3

// DescribeCommitConflict returns the commit hashes of the highest uncertified block that a quorum names as
// finalized with different ones, heaviest first. It returns the empty string if there is no such block.
func (c *Core) DescribeCommitConflict() string {
	talliesByBlock := map[*dag.Block][]*tally{}
	weightsByBlock := map[*dag.Block]chain.Weight{}
	var block *dag.Block
	for _, counted := range c.tallies {
		named := counted.block
		talliesByBlock[named], weightsByBlock[named] = append(talliesByBlock[named], counted), weightsByBlock[named]+counted.weight
		if named.Height > c.certifiedHeight && c.validators.IsQuorum(weightsByBlock[named]) && (block == nil || named.Height > block.Height) {
			block = named
		}
	}
	if block == nil {
		return ""
	}
	tallies := talliesByBlock[block]
	slices.SortStableFunc(tallies, func(a, b *tally) int { return cmp.Compare(b.weight, a.weight) })
	var descriptions []string
	for _, counted := range tallies[:min(len(tallies), maxDescribedCommitHashes)] {
		descriptions = append(descriptions, fmt.Sprintf("%s with weight %d", counted.commitHash, counted.weight))
	}
	description := fmt.Sprintf("validators have computed different commit hashes at height %d: %s", block.Height, strings.Join(descriptions, ", "))
	if commit, isKnown := c.commits[block]; isKnown {
		ownHash, otherWeight := commit.ComputeHash(), chain.Weight(0)
		description += fmt.Sprintf(", and this node has %s", ownHash)
		for _, counted := range tallies {
			if counted.commitHash != ownHash {
				otherWeight += counted.weight
			}
		}
		// Faulty validators can sign any hash, so only a third of the weight shows that an honest one disagrees.
		if c.validators.IsQuorum(c.validators.TotalWeight - otherWeight) {
			return description + "; under a third of the weight has another one, so keep this node's data; start the absent validators, and upgrade and restart those that differ"
		}
	}
	return description + "; upgrade and restart the validators, and remove data/ledger where a result then still differs"
}

// SumSignerWeight returns the weight of the validators, other than equivocators, with a unit that names one of commits.
func (c *Core) SumSignerWeight(commits []chain.Commit) (weight chain.Weight) {
	isListed := map[chain.Hash]bool{}
	for index := range commits {
		isListed[commits[index].ComputeHash()] = true
	}
	namesCommit := func(unit *dag.Unit) bool { return isListed[unit.Body.CommitHash] }
	for index, validatorWeight := range c.validators.Weights {
		if validator := chain.ValidatorIndex(index); !c.graph.IsFaulty(validator) && slices.ContainsFunc(c.graph.GetChain(validator), namesCommit) {
			weight += validatorWeight
		}
	}
	return weight
}
