package membership

import (
	"fmt"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/codec"
)

const (
	maxCertificateSize = chain.MaxCommitSize + 8 + chain.MaxValidators*(chain.HeaderBodySize+chain.MinHeaderFieldsSize+8)
	// MaxTransitionSize limits an encoded Transition.
	MaxTransitionSize = maxStepSize + 2*maxCertificateSize + 16
)

// Transition proves one epoch to a verifier that knows the previous one. Its parts stay encoded,
// because each needs its own validator set to be decoded.
type Transition struct {
	// Step derives the epoch from the previous one.
	Step []byte
	// Certificate is that of the previous epoch's last block, whose commit has the epoch's hash.
	Certificate []byte
	// FirstEraCertificate is optional. It is from the epoch's first era, and raises the transition's
	// threshold if more of the previous set have signed it than Certificate.
	FirstEraCertificate []byte
}

// BuildTransition returns the transition to s, a result of Apply. certificate is that of the block that carried the changes.
func (s *State) BuildTransition(certificate *chain.Certificate) *Transition {
	return &Transition{Step: s.step, Certificate: certificate.Append(nil)}
}

// Append appends the canonical encoding.
func (t *Transition) Append(buffer []byte) []byte {
	return codec.AppendPrefixed(codec.AppendPrefixed(codec.AppendPrefixed(buffer, t.Step), t.Certificate), t.FirstEraCertificate)
}

// DecodeTransition parses the output of Transition.Append. The result aliases encoded.
func DecodeTransition(encoded []byte) (*Transition, error) {
	reader := codec.NewReader(encoded)
	transition := &Transition{reader.ReadPrefixed(maxStepSize), reader.ReadPrefixed(maxCertificateSize), reader.ReadPrefixed(maxCertificateSize)}
	if err := reader.Finish(); err != nil {
		return nil, fmt.Errorf("%w: transition: %w", chain.ErrInvalid, err)
	}
	return transition, nil
}

func verifyCertificate(encoded []byte, network *chain.Network, verifier chain.Verifier) (*chain.Certificate, chain.Percent, error) {
	reader := codec.NewReader(encoded)
	certificate := chain.ReadCertificate(reader, network)
	if err := reader.Finish(); err != nil {
		return nil, 0, fmt.Errorf("%w: certificate: %w", chain.ErrInvalid, err)
	}
	threshold, err := certificate.Verify(network, verifier)
	return certificate, threshold, err
}

// verifySignatures checks that the transition leads from previous to next, which its step defines,
// and returns its threshold in the set of previous.
func (t *Transition) verifySignatures(previous, next *chain.Network, verifier chain.Verifier) (chain.Percent, error) {
	last, threshold, err := verifyCertificate(t.Certificate, previous, verifier)
	if err != nil {
		return 0, err
	}
	commit, lastEra := &last.Commit, last.GetEra(previous.Validators)
	if previous.IsHalted || commit.Epoch != previous.Epoch || commit.NextEpochHash != next.EpochHash {
		return 0, fmt.Errorf("%w: the commit at height %d does not lead from epoch %d to the hash %s", chain.ErrInvalid, commit.Height, previous.Epoch, next.EpochHash)
	}
	if lastEra < previous.FirstEra || lastEra+1 != next.FirstEra || commit.Height < previous.FirstHeight || commit.Height+1 != next.FirstHeight || commit.Time != next.StartTime {
		return 0, fmt.Errorf("%w: the certificate of era %d for height %d is not that of the last block of epoch %d", chain.ErrInvalid, lastEra, commit.Height, previous.Epoch)
	}
	if len(t.FirstEraCertificate) == 0 {
		return threshold, nil
	}
	first, _, err := verifyCertificate(t.FirstEraCertificate, next, verifier)
	if err != nil {
		return 0, err
	}
	// Signatures of a later era would not conflict with those of a branch that keeps the previous set.
	if first.GetEra(next.Validators) != next.FirstEra || first.Headers[0].Body.EraID != next.ComputeEraID(next.FirstEra, commit.BlockID, commit.ComputeHash()) {
		return 0, fmt.Errorf("%w: the second certificate is not from the first era of epoch %d", chain.ErrInvalid, next.Epoch)
	}
	return max(threshold, measureOverlap(previous, next, first)), nil
}

// measureOverlap returns the threshold that the signers of certificate, which is of next, have in the set of previous.
func measureOverlap(previous, next *chain.Network, certificate *chain.Certificate) chain.Percent {
	var weight chain.Weight
	for _, header := range certificate.Headers {
		if index, found := previous.Validators.FindIndex(next.Validators.Keys[header.Creator]); found {
			weight += previous.Validators.Weights[index]
		}
	}
	return previous.Validators.GetQuorumThreshold(weight)
}

// replayStep returns the state of next, the certified epoch that follows s and began with encodedChanges.
func (s *State) replayStep(next *chain.Network, encodedChanges []byte) (*State, error) {
	changes, err := DecodeChanges(encodedChanges)
	if err != nil {
		return nil, fmt.Errorf("%w: changes: %w", chain.ErrInvalid, err)
	}
	replay := s.beginDraft(Context{Era: next.FirstEra - 1, Height: next.FirstHeight - 1, Time: next.StartTime})
	replay.isCertified = true
	state, err := replay.applyChanges(changes)
	if err == nil && state.Network.EpochHash != next.EpochHash {
		return nil, fmt.Errorf("%w: its changes give the epoch hash %s, expected %s", chain.ErrInvalid, state.Network.EpochHash, next.EpochHash)
	}
	return state, err
}
