// Package proof verifies finalized data against the genesis and the transitions of a membership.History.
//
// A transfer proof has three links:
//
//  1. A Merkle path leads from the leaf (id, outcome) to the outcome root in the
//     commit of the transfer's block.
//  2. Each commit names the hash of the one before it, up to the signed commit.
//  3. A quorum of validators signed that commit, in a certificate or a summit proof.
//
// A proof at threshold t is false only if validators with at least t percent of the weight are Byzantine.
package proof

import (
	"fmt"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/membership"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
)

// Proof shows the position and the outcome of one transfer.
type Proof struct {
	api.Entry
	api.Position
	// Path is the Merkle path to the outcome root of the block at Height.
	Path []chain.Hash
	// Chain starts with the commit at Height.
	Chain api.CommitChain
}

// Verify checks every link and returns the threshold that the proof reaches,
// which is at least minimumThreshold. Errors wrap chain.ErrInvalid.
func (p *Proof) Verify(history *membership.History, minimumThreshold chain.Percent) (chain.Percent, error) {
	if err := VerifyEntry(history.GetGenesis().ChainID, &p.Entry); err != nil {
		return 0, err
	}
	if p.Chain.Certificate == nil && p.Chain.Summit == nil {
		return 0, fmt.Errorf("%w: proof has no certificate and no summit proof", chain.ErrInvalid)
	}
	if err := VerifyInclusion(GetFirstCommit(&p.Chain), p.ID, p.Outcome, p.Position, p.Path); err != nil {
		return 0, err
	}
	if p.Transfer != nil {
		if err := VerifyWindow(history.GetGenesis(), GetFirstCommit(&p.Chain), p.Transfer); err != nil {
			return 0, err
		}
	} else if latest := history.GetLatest().Network; p.Height < latest.FirstHeight {
		return 0, fmt.Errorf("%w: the proof of height %d precedes epoch %d, so it needs the transfer's fields; fetch it again", chain.ErrInvalid, p.Height, latest.Epoch)
	}
	return VerifyCommitChain(history, &p.Chain, minimumThreshold)
}

// VerifyWindow checks that the time of commit does not precede the window of ordered. The commits of a
// retired set end at a known time, so its keys cannot prove a result for a transfer that was made after that.
func VerifyWindow(network *chain.Network, commit *chain.Commit, ordered *transfer.Transfer) error {
	if ordered.IsEarly(commit.Time, network.Parameters.GetExpiryWindowSeconds()) {
		return fmt.Errorf("%w: the block at height %d has the time %d ms, before the window of a transfer with expires_at %d",
			chain.ErrInvalid, commit.Height, commit.Time, ordered.ExpiresAt)
	}
	return nil
}

// GetFirstCommit returns the lowest commit of commitChain.
func GetFirstCommit(commitChain *api.CommitChain) *chain.Commit {
	if len(commitChain.Commits) > 0 {
		return &commitChain.Commits[0]
	}
	return commitChain.GetSignedCommit()
}

// VerifyCommitChain checks the links and the signatures of commitChain and
// returns its threshold, which is at least minimumThreshold.
func VerifyCommitChain(history *membership.History, commitChain *api.CommitChain, minimumThreshold chain.Percent) (chain.Percent, error) {
	if err := VerifyLinks(commitChain.Commits, commitChain.GetSignedCommit()); err != nil {
		return 0, err
	}
	// The fee of each commit is that of its own epoch.
	if first := GetFirstCommit(commitChain); first.Height < history.GetFirstEntry().Network.FirstHeight {
		return 0, &membership.UnknownEpochError{Epoch: first.Epoch}
	}
	var threshold chain.Percent
	var err error
	if commitChain.Summit != nil {
		threshold, err = history.VerifySummit(commitChain.Summit)
	} else {
		threshold, err = history.VerifyCertificate(commitChain.Certificate)
	}
	if err == nil {
		err = history.CheckThreshold(commitChain.GetSignedCommit().Epoch, minimumThreshold)
	}
	if err != nil {
		return 0, err
	}
	if threshold < minimumThreshold {
		return 0, fmt.Errorf("%w: the proof reaches threshold %d%%, expected at least %d%%", chain.ErrInvalid, threshold, minimumThreshold)
	}
	return threshold, nil
}

// VerifyLinks checks that commits are, in ascending order, the direct ancestors of successor.
func VerifyLinks(commits []chain.Commit, successor *chain.Commit) error {
	for index := len(commits) - 1; index >= 0; index-- {
		commit := &commits[index]
		if commit.Height+1 != successor.Height || commit.Time > successor.Time || commit.ComputeHash() != successor.Previous {
			return fmt.Errorf("%w: the commit at height %d is not the predecessor of the commit at height %d", chain.ErrInvalid, commit.Height, successor.Height)
		}
		successor = commit
	}
	return nil
}

// VerifyInclusion checks that commit holds the outcome of transfer id at position.
func VerifyInclusion(commit *chain.Commit, id chain.Hash, outcome transfer.Outcome, position api.Position, path []chain.Hash) error {
	if commit.Height != position.Height {
		return fmt.Errorf("%w: transfer %s is reported at height %d, but the commit has height %d", chain.ErrInvalid, id, position.Height, commit.Height)
	}
	if !transfer.VerifyPath(commit.OutcomeRoot, transfer.HashLeaf(id, outcome), position.Index, commit.OutcomeCount, path) {
		return fmt.Errorf("%w: the Merkle path does not show transfer %s with outcome %s at height %d, index %d", chain.ErrInvalid, id, outcome, position.Height, position.Index)
	}
	return nil
}

// VerifyEntries checks that block has exactly the entries that its commit covers.
func VerifyEntries(chainID chain.Hash, block *api.Block) error {
	commit := &block.Commit
	leaves, outcomes := make([]chain.Hash, len(block.Entries)), make([]transfer.Outcome, len(block.Entries))
	for index := range block.Entries {
		entry := &block.Entries[index]
		if err := VerifyEntry(chainID, entry); err != nil {
			return err
		}
		leaves[index], outcomes[index] = entry.ID, entry.Outcome
	}
	transfer.HashLeaves(leaves, leaves, outcomes)
	if transfer.ReduceToRoot(leaves) != commit.OutcomeRoot {
		return fmt.Errorf("%w: the %d transfers of the block at height %d do not match its outcome root", chain.ErrInvalid, len(leaves), commit.Height)
	}
	return nil
}

// VerifyEntry checks that the id of entry covers every field of its transfer, if it has one, but the signature.
func VerifyEntry(chainID chain.Hash, entry *api.Entry) error {
	signed := entry.Transfer
	if signed == nil {
		return nil
	}
	hasUncoveredField := signed.Nonce != 0
	if signed.HasNonce() {
		hasUncoveredField = signed.PaymentID != 0 || signed.MaxFee != 0 || signed.Reference.Len() != 0
	}
	if hasUncoveredField || signed.ComputeID(chainID) != entry.ID {
		return fmt.Errorf("%w: the transfer's fields do not hash to the id %s", chain.ErrInvalid, entry.ID)
	}
	return nil
}
