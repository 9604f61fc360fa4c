package client

import (
	"context"
	"errors"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain/membership"
	"github.com/bulrush-network/bulrush/internal/payments/proof"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
)

// ExpiryProof is a verified proof that Transfer was never ordered, and never will be.
type ExpiryProof struct {
	// Transfer is signed by its sender. The proof says nothing about another transfer of the same payment.
	Transfer Transfer
	// Height is the block that proves the expiry.
	Height Height
	// Time is that of the block.
	Time time.Time

	verified  *proof.Expiry
	history   *membership.History
	threshold Percent
}

// EncodeFile returns the contents of a proof file, which VerifyExpiryFile and `bulrush verify` check.
func (p *ExpiryProof) EncodeFile(chainID Hash) ([]byte, error) {
	if p.verified == nil {
		return nil, errors.New("the proof is empty, expected one from GetExpiryProof or VerifyExpiryFile")
	}
	return p.verified.EncodeFile(chainID, p.history)
}

// verifyExpiryProof requires at least DefaultThreshold, because an expiry permits signing the payment again.
func verifyExpiryProof(received *proof.Expiry, history *membership.History, threshold Percent) (*ExpiryProof, error) {
	reached, err := received.Verify(history, max(threshold, DefaultThreshold))
	if err != nil {
		return nil, err
	}
	commit := proof.GetFirstCommit(&received.Chain)
	return &ExpiryProof{Transfer(received.Transfer), commit.Height, exportTime(commit.Time), received, history, reached}, nil
}

// GetExpiryProof returns a verified proof that expired was not ordered, and the threshold that it reaches. It waits for the expiry.
func (c *Client) GetExpiryProof(ctx context.Context, expired Transfer, threshold Percent) (*ExpiryProof, Percent, error) {
	threshold, err := resolveThreshold(threshold)
	if err != nil {
		return nil, 0, err
	}
	threshold = max(threshold, DefaultThreshold)
	verified, err := runRead(ctx, c.Inspector, func(ctx context.Context, target *node) (*ExpiryProof, error) {
		absences, err := c.fetchAbsences(ctx, target, []*Transfer{&expired}, threshold)
		if err != nil {
			return nil, err
		}
		if absences[0].Absence == nil {
			return nil, errOrdered
		}
		commitChain, err := c.fetchCommitChain(ctx, target, absences[0].Height, threshold, false)
		if err != nil {
			return nil, err
		}
		return verifyExpiryProof(&proof.Expiry{Transfer: transfer.Transfer(expired), Absence: absences[0].Absence, Chain: *commitChain}, c.epochs.history, threshold)
	})
	if err != nil {
		return nil, 0, err
	}
	return verified, verified.threshold, nil
}

// VerifyExpiryFile is VerifyProofFile for the file of an ExpiryProof.
func VerifyExpiryFile(contents []byte, network *Network, threshold Percent) (*ExpiryProof, Percent, error) {
	trusted, threshold, err := resolveFileArguments(network, threshold)
	if err != nil {
		return nil, 0, err
	}
	decoded, err := proof.DecodeExpiryFile(contents, trusted)
	if err != nil {
		return nil, 0, markMalformed(err)
	}
	verified, err := verifyExpiryProof(decoded, trusted, threshold)
	if err != nil {
		return nil, 0, err
	}
	return verified, verified.threshold, nil
}
