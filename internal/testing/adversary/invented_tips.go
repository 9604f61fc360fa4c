package adversary

import (
	"cmp"
	"slices"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus/wire"
)

// inventedTips requests endorsements of ever new tips that name no unit, against every known equivocator.
type inventedTips struct {
	passive
	*Attacker
	nextAt time.Duration
}

func newInventedTips(attacker *Attacker) attack { return &inventedTips{Attacker: attacker} }

func (i *inventedTips) advanceAttack() {
	records := i.getCore().ListEvidence()
	if len(records) == 0 || !i.isDue(&i.nextAt, 2*floodInterval) {
		return
	}
	slices.SortFunc(records, func(a, b *chain.Evidence) int { return cmp.Compare(a.GetValidator(), b.GetValidator()) })
	set := wire.TipSet{Signer: i.config.Index, Page: wire.TipPage(1 + i.random.IntN(2))}
	for _, evidence := range records[i.random.IntN(len(records)):] {
		set.Tips = append(set.Tips, wire.Tip{Equivocator: evidence.GetValidator(), UnitID: i.generateHash()})
	}
	i.sendToTargets(i.encodeMessage(i.signTipRequest(set)))
}
