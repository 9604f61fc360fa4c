package membership

import "github.com/bulrush-network/bulrush/internal/chain"

// churn is the weight that consensus keys gain and lose. A rotation counts as both.
type churn struct {
	added, removed chain.Weight
	// addedCount and removedCount are the numbers of those keys.
	addedCount, removedCount int
}

func (c churn) isZero() bool { return c == churn{} }

func measureChurn(before, after []Member) (usage churn) {
	differences := make(map[chain.PublicKey]int64, len(before))
	for index := range before {
		differences[before[index].Key] -= int64(before[index].Weight)
	}
	for index := range after {
		differences[after[index].Key] += int64(after[index].Weight)
	}
	for _, difference := range differences {
		if difference > 0 {
			usage.added, usage.addedCount = usage.added+chain.Weight(difference), usage.addedCount+1
		} else if difference < 0 {
			usage.removed, usage.removedCount = usage.removed+chain.Weight(-difference), usage.removedCount+1
		}
	}
	return usage
}

// churnBudget limits the churn of one period, which begins with its first change. Governance and
// operators have one each, so that hostile operators cannot delay their own removal.
type churnBudget struct {
	// periodEnd is in Unix seconds.
	periodEnd      uint64
	limit          chain.Weight
	added, removed chain.Weight
}

// GetChurnPeriodEnd returns the time, in Unix seconds, at which the governance keys get a new churn budget.
func (s *State) GetChurnPeriodEnd() uint64 { return s.governanceChurn.periodEnd }

// spendChurn applies the limit to usage, the churn of one change of members at the time now.
func (b *churnBudget) spendChurn(usage churn, members []Member, now uint64, parameters *chain.Parameters) error {
	isExempt := false
	if now >= b.periodEnd {
		var totalWeight, maxWeight chain.Weight
		for index := range members {
			totalWeight, maxWeight = totalWeight+members[index].Weight, max(maxWeight, members[index].Weight)
		}
		*b = churnBudget{periodEnd: now + parameters.GetChurnPeriodSeconds(), limit: totalWeight * chain.Weight(parameters.GetChurnPercent()) / 100}
		// In a small or uneven set, one validator can weigh more than the limit.
		isExempt = usage.addedCount <= 1 && usage.removedCount <= 1 && usage.added <= maxWeight
	}
	b.added, b.removed = b.added+usage.added, b.removed+usage.removed
	if !isExempt && (usage.added > 0 && b.added > b.limit || usage.removed > 0 && b.removed > b.limit) {
		return refuse(CauseChurnLimit, "weight %d would join and %d would leave in the period that ends at %s, but churn_percent %d allows %d of each",
			b.added, b.removed, FormatSeconds(b.periodEnd), parameters.GetChurnPercent(), b.limit)
	}
	return nil
}
