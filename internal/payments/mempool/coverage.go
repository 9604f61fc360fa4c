package mempool

// MaxUncoveredCount limits one sender's uncovered transfers, in a pool and in a block.
// They are ordered so that the sender gets a final outcome, but they need no funds.
const MaxUncoveredCount = 16

// coverage compares a set of one sender's transfers with its spendable balance.
type coverage struct {
	// totalAmount includes the uncovered transfers: one with a low nonce, or after
	// an incoming payment, is applied and takes the funds of the others.
	totalAmount    uint64
	uncoveredCount int
}

// isCovered reports whether a further transfer of amount would move funds that the others leave.
func (c *coverage) isCovered(amount, spendable uint64) bool {
	return amount > 0 && c.totalAmount+amount <= spendable
}

func (c *coverage) canAdd(amount, spendable uint64) bool {
	return c.isCovered(amount, spendable) || c.uncoveredCount < MaxUncoveredCount
}

func (c *coverage) addTransfer(amount, spendable uint64) (isCovered bool) {
	isCovered = c.isCovered(amount, spendable)
	if !isCovered {
		c.uncoveredCount++
	}
	c.totalAmount += amount
	return isCovered
}

// removeTransfer takes the result of addTransfer as wasCovered.
func (c *coverage) removeTransfer(amount uint64, wasCovered bool) {
	c.totalAmount -= amount
	if !wasCovered {
		c.uncoveredCount--
	}
}
