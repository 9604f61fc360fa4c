package mempool

// MaxUncoveredCount limits one sender's uncovered transfers, in a pool and in a block.
// They are ordered so that the sender gets a final outcome, but they need no funds.
const MaxUncoveredCount = 16

// coverage compares a set of one sender's transfers with its spendable balance.
type coverage struct {
	coveredAmount  uint64
	uncoveredCount int
}

// isCovered reports whether a further transfer of amount would move funds that the others leave.
func (c *coverage) isCovered(amount, spendable uint64) bool {
	return amount > 0 && c.coveredAmount+amount <= spendable
}

func (c *coverage) canAdd(amount, spendable uint64) bool {
	return c.isCovered(amount, spendable) || c.uncoveredCount < MaxUncoveredCount
}

// addTransfer returns the part of amount that is covered: all or nothing.
func (c *coverage) addTransfer(amount, spendable uint64) (coveredAmount uint64) {
	if !c.isCovered(amount, spendable) {
		c.uncoveredCount++
		return 0
	}
	c.coveredAmount += amount
	return amount
}

// removeTransfer takes the result of addTransfer.
func (c *coverage) removeTransfer(coveredAmount uint64) {
	c.coveredAmount -= coveredAmount
	if coveredAmount == 0 {
		c.uncoveredCount--
	}
}
