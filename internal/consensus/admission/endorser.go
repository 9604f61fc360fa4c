package admission

import (
	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus/wire"
)

type tipKey struct {
	signer, equivocator chain.ValidatorIndex
	page                wire.TipPage
}

// Endorser remembers the one tip per signer, equivocator and page that this node endorses in an era.
type Endorser struct{ tips map[tipKey]chain.Hash }

// NewEndorser returns an endorser that has endorsed nothing.
func NewEndorser() *Endorser { return &Endorser{tips: map[tipKey]chain.Hash{}} }

// Endorse reports whether every tip of set is the first of its signer for that
// equivocator and page, and then remembers them. If isNew is set, the caller must make
// set durable before its endorsement leaves the process.
func (e *Endorser) Endorse(set *wire.TipSet) (isEndorsed, isNew bool) {
	for _, tip := range set.Tips {
		first, found := e.tips[tipKey{set.Signer, tip.Equivocator, set.Page}]
		if found && first != tip.UnitID {
			return false, false
		}
		isNew = isNew || !found
	}
	for _, tip := range set.Tips {
		e.tips[tipKey{set.Signer, tip.Equivocator, set.Page}] = tip.UnitID
	}
	return true, isNew
}
