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
type Endorser struct{ tips map[tipKey]firstTip }

type firstTip struct {
	unitID chain.Hash
	source *wire.SignedTips
}

// NewEndorser returns an endorser that has endorsed nothing.
func NewEndorser() *Endorser { return &Endorser{tips: map[tipKey]firstTip{}} }

// CheckTips returns an earlier set of the same signer that contradicts set, or nil, and whether set has a new tip.
func (e *Endorser) CheckTips(set *wire.TipSet) (conflict *wire.SignedTips, isNew bool) {
	for _, tip := range set.Tips {
		first, found := e.tips[tipKey{set.Signer, tip.Equivocator, set.Page}]
		if found && first.unitID != tip.UnitID {
			return first.source, false
		}
		isNew = isNew || !found
	}
	return nil, isNew
}

// RecordTips remembers signed, for which CheckTips has found no conflict. The caller
// must make the set durable before an endorsement of its tips leaves the process.
func (e *Endorser) RecordTips(signed wire.SignedTips) {
	for _, tip := range signed.Set.Tips {
		e.tips[tipKey{signed.Set.Signer, tip.Equivocator, signed.Set.Page}] = firstTip{tip.UnitID, &signed}
	}
}
