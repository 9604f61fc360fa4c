package adversary

import (
	"github.com/bulrush-network/bulrush/internal/consensus/wire"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
	"github.com/bulrush-network/bulrush/internal/replica/aggregation"
)

// withholdingRelay forwards no shard and responds to no request, and endorses nothing.
type withholdingRelay struct {
	passive
	*Attacker
}

func newWithholdingRelay(attacker *Attacker) attack { return withholdingRelay{Attacker: attacker} }

func (w withholdingRelay) interceptSend(_ transport.PeerID, message []byte) bool {
	switch message[0] {
	case wire.KindUnitResponse, wire.KindPayloadResponse, wire.KindEndorsement, wire.KindCheckpoint,
		wire.KindEvidenceResponse, wire.KindRefusal, aggregation.KindAggregate:
		return true
	}
	return message[0] == wire.KindShard && !w.isOwnProposal(message) && !w.isOwnPart(message)
}
