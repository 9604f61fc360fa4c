package chain

import (
	"errors"
	"fmt"
	"math"
)

// ErrLaterEpoch is wrapped by the error about a commit that is in, or announces, an epoch after the known ones.
var ErrLaterEpoch = errors.New("unknown epoch")

// FindSigners returns the epoch whose validators may sign commit in era. n is the latest known epoch.
// So a retired set certifies no block with a later height, era or time than its last one,
// and no set certifies one for a set with similar keys.
func (n *Network) FindSigners(commit *Commit, era Era) (*Network, error) {
	signers, next := n.FindByHeight(commit.Height), n.FindByHeight(commit.Height+1)
	isInEpoch := commit.Epoch == signers.Epoch && !signers.IsHalted && n.FindByEra(era) == signers && commit.Time <= n.getEndTime(signers)
	hasKnownSuccessor := !commit.IsExtended || commit.NextEpochHash == next.GetEpochHash()
	switch {
	case isInEpoch && hasKnownSuccessor:
		return signers, nil
	case commit.Epoch > n.Epoch || (isInEpoch && signers == n):
		return nil, fmt.Errorf("%w: the commit at height %d needs an epoch after %d", ErrLaterEpoch, commit.Height, n.Epoch)
	}
	return nil, fmt.Errorf("%w: the commit at height %d, signed in era %d, is not in epoch %d; its signers are retired or on another branch",
		ErrInvalid, commit.Height, era, commit.Epoch)
}

// getEndTime returns the time of the last block of epoch, or the highest time if epoch is n.
func (n *Network) getEndTime(epoch *Network) Timestamp {
	endTime := Timestamp(math.MaxUint64)
	for ; n != epoch; n = n.Previous {
		endTime = n.StartTime
	}
	return endTime
}

func (n *Network) findCertificateSigners(certificate *Certificate) (*Network, error) {
	if len(certificate.Headers) == 0 {
		return nil, fmt.Errorf("%w: the certificate for height %d has no signers", ErrInvalid, certificate.Commit.Height)
	}
	return n.FindSigners(&certificate.Commit, certificate.GetEra(n.FindByHeight(certificate.Commit.Height).Validators))
}

// VerifyCertificate checks a certificate of any epoch up to n.
func (n *Network) VerifyCertificate(certificate *Certificate, verifier Verifier) error {
	signers, err := n.findCertificateSigners(certificate)
	if err == nil {
		_, err = certificate.Verify(signers, verifier)
	}
	return err
}

// VerifyCheckpoint checks a checkpoint of any epoch up to n.
func (n *Network) VerifyCheckpoint(checkpoint *Checkpoint, verifier Verifier) error {
	signers, err := n.findCertificateSigners(checkpoint.Certificate)
	if err == nil {
		_, err = checkpoint.Verify(signers, verifier)
	}
	return err
}

// GetValidatorsAt returns the set that has ordered the block at height. Thresholds of its proofs refer to that set.
func (n *Network) GetValidatorsAt(height Height) *ValidatorSet {
	return n.GetLatest().FindByHeight(height).Validators
}

// KeepsKey reports whether the key at validator is the one that the epoch earlier has there.
func (n *Network) KeepsKey(earlier *Network, validator ValidatorIndex) bool {
	return *n.Validators.GetKey(validator) == *earlier.Validators.GetKey(validator)
}
