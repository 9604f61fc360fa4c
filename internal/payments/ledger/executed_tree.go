package ledger

import "github.com/bulrush-network/bulrush/internal/payments/transfer"

// GetOutcomeTree is TakeOutcomeTree for a caller that does not use the tree after the next call of Execute or Speculate.
func (l *Ledger) GetOutcomeTree() *transfer.Tree { return &l.outcomeTree }
