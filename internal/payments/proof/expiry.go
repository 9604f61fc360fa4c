package proof

import (
	"fmt"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/membership"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
)

// Expiry shows that a transfer was never ordered, and never will be.
type Expiry struct {
	// Transfer's fields bind the id to the expiry. It must be signed, because every id that nobody has
	// signed is absent: an ordered transfer with one changed field would otherwise have an expiry proof.
	Transfer transfer.Transfer
	Absence  *transfer.Absence
	// Chain starts with the commit whose seal covers the transfer.
	Chain api.CommitChain
}

// Verify checks every link and returns the threshold that the proof reaches,
// which is at least minimumThreshold. Errors wrap chain.ErrInvalid.
func (e *Expiry) Verify(history *membership.History, minimumThreshold chain.Percent) (chain.Percent, error) {
	if e.Chain.Certificate == nil && e.Chain.Summit == nil {
		return 0, fmt.Errorf("%w: proof has no certificate and no summit proof", chain.ErrInvalid)
	}
	chainID := history.GetGenesis().ChainID
	if err := VerifyExpiry(chainID, GetFirstCommit(&e.Chain), &e.Transfer, e.Absence); err != nil {
		return 0, err
	}
	if id := e.Transfer.ComputeID(chainID); !history.GetVerifier().VerifyAll([]chain.SignatureCheck{e.Transfer.GetSignatureCheck(id)}) {
		return 0, fmt.Errorf("%w: the sender has not signed transfer %s, so its absence says nothing about a payment", chain.ErrInvalid, id)
	}
	return VerifyCommitChain(history, &e.Chain, minimumThreshold)
}

// VerifyExpiry checks that commit, which the caller has proved final, seals expired as never ordered.
// The caller must also check the signature of expired. Errors wrap chain.ErrInvalid.
func VerifyExpiry(chainID chain.Hash, commit *chain.Commit, expired *transfer.Transfer, absence *transfer.Absence) error {
	switch {
	case absence == nil:
		return fmt.Errorf("%w: the expiry has no absence proof", chain.ErrInvalid)
	case expired.HasNonce():
		// Seals list only transfers without nonces, so every other one is absent.
		return fmt.Errorf("%w: a transfer with a nonce has no expiry", chain.ErrInvalid)
	case !expired.IsExpired(commit.Time):
		// As in VerifyWindow, this excludes the keys of a set that has retired before.
		return fmt.Errorf("%w: the block at height %d has the time %d ms, before expires_at %d", chain.ErrInvalid, commit.Height, commit.Time, expired.ExpiresAt)
	}
	return absence.Verify(chainID, commit.SealRoot, expired.GetKey(expired.ComputeID(chainID)))
}
