package consensus

import (
	"fmt"
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus/admission"
	"github.com/bulrush-network/bulrush/internal/consensus/dag"
	"github.com/bulrush-network/bulrush/internal/consensus/wire"
	"github.com/bulrush-network/bulrush/internal/crypto/sigverify"
)

// maxLiveLead is the number of rounds by which a bundle may be ahead of the DAG
// and still wait for its dependencies. Of a later one only the proposal is kept.
const maxLiveLead = 4

// Screened is a message of the core's era without its duplicates, and the signatures left to check.
type Screened struct {
	peer    chain.ValidatorIndex
	message wire.Message
	checks  []chain.SignatureCheck
}

// Verified is a message whose signatures were checked. Only Verify creates one.
type Verified struct {
	peer    chain.ValidatorIndex
	message wire.Message
}

// Screen removes from message what the core already holds or would not use. An
// error means that the peer broke the protocol. The message of the result is
// nil, and Verify drops it, if nothing is left to handle.
func (c *Core) Screen(peer chain.ValidatorIndex, message wire.Message) (Screened, error) {
	screened := Screened{peer: peer, message: message}
	switch message := message.(type) {
	case *wire.Units:
		if err := c.checkOwnUnits(peer, message.Batch); err != nil {
			return Screened{}, err
		}
		message.Batch = c.screenBatch(&screened, message.Batch)
	case *wire.Proposal:
		header := &message.GetUnit().Header
		if header.Creator != peer || !c.schedule.IsLeader(message.GetLeaderRound(), peer) {
			return Screened{}, fmt.Errorf("%w: validator %d broadcast a proposal of validator %d for round %d", chain.ErrInvalid, peer, header.Creator, header.Body.Round)
		}
		if header.Body.Round > c.highestRound+maxLiveLead {
			message.Batch = message.Batch[len(message.Batch)-1:]
		}
		message.Batch = c.screenBatch(&screened, message.Batch)
	case *wire.UnitResponse:
		if c.peers[peer].requestDeadline == 0 {
			return Screened{}, nil
		}
		message.Batch = c.screenBatch(&screened, message.Batch)
	case *wire.UnitRequest:
		message.Evidence = c.screenEvidence(&screened, message.Evidence)
	case *wire.TipRequest:
		if message.Set.Signer != peer {
			return Screened{}, fmt.Errorf("%w: validator %d sent the tips of validator %d", chain.ErrInvalid, peer, message.Set.Signer)
		}
		message.Evidence = c.screenEvidence(&screened, message.Evidence)
	case *wire.Endorsement:
		if collector := c.findCollector(message.Digest); collector == nil || !collector.Needs(peer) {
			return Screened{}, nil
		}
		screened.checks = chain.QuorumSignatures{{Signer: peer, Signature: message.Signature}}.AppendSignatureChecks(nil, c.validators, message.Digest)
	}
	return screened, nil
}

// checkOwnUnits checks that an unsolicited batch has only a few units, all of its sender.
func (c *Core) checkOwnUnits(peer chain.ValidatorIndex, batch wire.Batch) error {
	unitCount := 0
	for _, item := range batch {
		if item.Proof != nil || (item.Unit != nil && item.Unit.Header.Creator != peer) {
			return fmt.Errorf("%w: validator %d sent a proof or another validator's unit without a request", chain.ErrInvalid, peer)
		}
		if item.Unit != nil {
			unitCount++
		}
	}
	if limit := c.getMaxOwnUnits(); unitCount > limit {
		return fmt.Errorf("%w: validator %d sent %d units at once, the limit is %d", chain.ErrInvalid, peer, unitCount, limit)
	}
	return nil
}

func (c *Core) screenBatch(screened *Screened, batch wire.Batch) wire.Batch {
	screened.checks = make([]chain.SignatureCheck, 0, len(batch))
	return slices.DeleteFunc(batch, func(item wire.Item) bool {
		switch {
		case item.Evidence != nil:
			return !c.screenOneEvidence(screened, item.Evidence)
		case item.Column != nil:
			return !c.screenColumn(screened, item.Column)
		case item.Proof != nil:
			if digest := item.Proof.Set.ComputeDigest(c.config.Start.ID); !c.forks.IsEndorsedSetKnown(digest) {
				screened.checks = item.Proof.Endorsements.AppendSignatureChecks(screened.checks, c.validators, digest)
			}
			return false
		}
		return !c.screenUnit(screened, item.Unit)
	})
}

func (c *Core) screenUnit(screened *Screened, unit *dag.Candidate) bool {
	header := &unit.Header
	if c.graph.FindUnit(header.Creator, header.Sequence, header.ID) != nil {
		return false
	}
	if _, isUnsolicited := screened.message.(*wire.Units); isUnsolicited && c.isExposed(header.Creator) {
		return false
	}
	// A peer whose budget is nearly full gets no signature checks for units that could only wait.
	_, isResponse := screened.message.(*wire.UnitResponse)
	isDistant := int(header.Sequence) > len(c.graph.GetChain(header.Creator))+c.getMaxOwnUnits()+2*maxLiveLead
	if isDistant && !isResponse && c.pending.GetBytes(screened.peer) > admission.MaxPendingBytes*3/4 {
		return false
	}
	if !slices.ContainsFunc(c.pending.GetCopies(header), func(pending *admission.Pending) bool {
		return pending.Candidate.Header.ID == header.ID && pending.Candidate.Header.Signature == header.Signature
	}) {
		screened.checks = append(screened.checks, header.GetSignatureCheck(c.validators))
	}
	if unit.Window != nil {
		screened.checks = unit.Window.Signatures.AppendSignatureChecks(screened.checks, c.validators, dag.ComputeWindowDigest(unit.Window.UnitID))
	}
	if unit.Block != nil {
		for _, evidence := range unit.Block.Evidence {
			screened.checks = evidence.AppendSignatureChecks(screened.checks, c.validators)
		}
	}
	return true
}

func (c *Core) screenEvidence(screened *Screened, records []*chain.Evidence) []*chain.Evidence {
	return slices.DeleteFunc(records, func(evidence *chain.Evidence) bool { return !c.screenOneEvidence(screened, evidence) })
}

// screenOneEvidence reports whether evidence is still of use. Against a suspect
// it is replaced by the pair that was already verified.
func (c *Core) screenOneEvidence(screened *Screened, evidence *chain.Evidence) bool {
	validator := evidence.GetValidator()
	if c.forks.GetEquivocator(validator) != nil {
		return false
	}
	if suspect := c.suspects[validator]; suspect != nil {
		*evidence = *suspect.evidence
	} else {
		screened.checks = evidence.AppendSignatureChecks(screened.checks, c.validators)
	}
	return true
}

// Verify checks the signatures of all messages as one batch. It returns the
// valid messages in order, and a penalty for the sender of each other one.
func Verify(verifier chain.Verifier, messages []Screened) (verified []Verified, penalties []Penalty) {
	groups := make([][]chain.SignatureCheck, len(messages))
	for index := range messages {
		groups[index] = messages[index].checks
	}
	invalid := sigverify.FindInvalid(verifier, groups)
	for index, screened := range messages {
		if slices.Contains(invalid, index) {
			penalties = append(penalties, Penalty{screened.peer, fmt.Errorf("%w: bad signature in a message of kind %d", chain.ErrInvalid, screened.message.GetKind())})
		} else if screened.message != nil {
			verified = append(verified, Verified{screened.peer, screened.message})
		}
	}
	return verified, penalties
}
