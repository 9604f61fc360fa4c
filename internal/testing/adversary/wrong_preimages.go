package adversary

import (
	"slices"

	"github.com/bulrush-network/bulrush/internal/consensus/dag"
	"github.com/bulrush-network/bulrush/internal/consensus/wire"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
)

// wrongPreimages changes the unsigned parts of the shared-body confirmations in its bundles,
// responses and own messages. It tries to get an honest creator blamed, or its unit refused for good.
type wrongPreimages struct {
	passive
	*Attacker
}

func newWrongPreimages(attacker *Attacker) attack { return wrongPreimages{Attacker: attacker} }

func (w wrongPreimages) interceptSend(peer transport.PeerID, encoded []byte) bool {
	if !w.revealsOwnUnits(encoded) || w.random.IntN(2) == 0 {
		return false
	}
	// A shard does not decode, and has no batch.
	era, message, _ := wire.Decode(w.config.Network, encoded)
	var batch wire.Batch
	switch message := message.(type) {
	case *wire.Units:
		batch = message.Batch
	case *wire.Proposal:
		batch = message.Batch
	case *wire.UnitResponse:
		batch = message.Batch
	}
	items := slices.DeleteFunc(slices.Clone(batch), func(item wire.Item) bool {
		return item.Column == nil && (item.Unit == nil || item.Unit.Citations.Proposal == nil)
	})
	if len(items) == 0 {
		return false
	}
	if item := items[w.random.IntN(len(items))]; item.Column != nil {
		w.corruptColumn(item.Column)
	} else {
		w.corruptPreimage(item.Unit)
	}
	w.transmitMessage(peer, wire.Encode(era, message))
	return true
}

// corruptPreimage changes the citations in place, so all units of the body are affected.
func (w wrongPreimages) corruptPreimage(unit *dag.Candidate) {
	switch w.random.IntN(4) {
	case 0:
		attestation := w.generateHash()
		unit.Attestation = attestation[:]
	case 1:
		unit.Citations.Proposal.ID = w.generateHash()
	case 2:
		unit.Citations.Proposal.Sequence++
	case 3:
		*unit.Citations = dag.Citations{Entries: make([]dag.Entry, w.config.Network.Validators.Len())}
	}
}

// corruptColumn removes the links, or gives each creator the signature of another.
func (w wrongPreimages) corruptColumn(column *dag.Column) {
	if len(column.Links) != 0 {
		column.Links = nil
		return
	}
	column.Signatures = slices.Concat(column.Template.Header.Signature[:], column.Signatures)[:len(column.Signatures)]
}
