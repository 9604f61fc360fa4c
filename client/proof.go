package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/membership"
	"github.com/bulrush-network/bulrush/internal/payments/proof"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/rpc/convert"
	bulrushv1 "github.com/bulrush-network/bulrush/proto/bulrush/v1"
	"github.com/bulrush-network/bulrush/types"
)

// Proof is a verified proof of the Entry at Position. Its hashes and signatures are opaque.
type Proof struct {
	Entry
	Position
	// Time is that of the block. It is zero before rules version 2.
	Time time.Time
	// Fee is what the sender has paid.
	Fee uint64

	verified  *proof.Proof
	history   *membership.History
	threshold Percent
}

// EncodeFile returns the contents of a proof file, which VerifyProofFile and `bulrush verify` check.
func (p *Proof) EncodeFile(chainID Hash) ([]byte, error) {
	if p.verified == nil {
		return nil, errors.New("the proof is empty, expected one from GetProof or VerifyProofFile")
	}
	return p.verified.EncodeFile(chainID, p.history)
}

func verifyProof(received *proof.Proof, history *membership.History, threshold Percent) (*Proof, error) {
	reached, err := received.Verify(history, threshold)
	if err != nil {
		return nil, err
	}
	commit := proof.GetFirstCommit(&received.Chain)
	return &Proof{exportEntry(received.Entry), received.Position, exportTime(commit.Time), proof.GetFee(history.GetLatest().Network, commit), received, history, reached}, nil
}

// GetProof returns a verified proof of a final transfer and the threshold that it reaches.
// It holds a certificate, so its file has version 1.
func (c *Client) GetProof(ctx context.Context, id Hash, threshold Percent) (*Proof, Percent, error) {
	return c.fetchProof(ctx, id, threshold, false)
}

// GetSummitProof is GetProof, but prefers a summit proof, whose file has version 2. Nodes have one
// for their latest blocks only, one round before the certificate.
func (c *Client) GetSummitProof(ctx context.Context, id Hash, threshold Percent) (*Proof, Percent, error) {
	return c.fetchProof(ctx, id, threshold, true)
}

func (c *Client) fetchProof(
	ctx context.Context, id Hash, threshold Percent, acceptsSummit bool,
) (*Proof, Percent, error) {
	threshold, err := resolveThreshold(threshold)
	if err != nil {
		return nil, 0, err
	}
	// Up to the network's threshold, no proof is too distant for one response.
	request := &bulrushv1.GetProofRequest{Id: id.String(), ThresholdPercent: uint32(min(threshold, chain.NetworkThreshold)), AcceptSummitProof: acceptsSummit}
	verified, err := searchTransfer(ctx, c, func(ctx context.Context, target *node) (*Proof, error) {
		response, err := callMethod(ctx, target.getService().GetProof, request)
		if err != nil {
			return nil, err
		}
		received, err := convert.DecodeHistoryEntry(response.GetEntry())
		if received.ID = id; err != nil {
			return nil, markMalformed(err)
		}
		commitChain, reached, err := c.verifyUncachedChain(ctx, target, response.GetCommitChain(), received.Height, 1)
		if err == nil && reached < threshold {
			commitChain, err = c.fetchCommitChain(ctx, target, received.Height, threshold, acceptsSummit)
		}
		if err != nil {
			return nil, err
		}
		if received.Transfer == nil || (commitChain.Summit != nil && !acceptsSummit) {
			return nil, fmt.Errorf("%w: the proof lacks its transfer, or is a summit proof that was not requested", ErrInvalid)
		}
		if err := c.verifySignatures([]api.Entry{received.Entry}); err != nil {
			return nil, err
		}
		return verifyProof(&proof.Proof{Entry: received.Entry, Position: received.Position, Path: received.Path, Chain: *commitChain}, c.epochs.history, threshold)
	})
	if err != nil {
		return nil, 0, err
	}
	return verified, verified.threshold, nil
}

// VerifyProofFile checks the proof file of a final transfer without contacting a node.
// It returns the proof and the threshold that it reaches, which is at least threshold.
// A valid proof shows a payment only if its Outcome is Applied.
func VerifyProofFile(contents []byte, network *Network, threshold Percent) (*Proof, Percent, error) {
	trusted, threshold, err := resolveFileArguments(network, threshold)
	if err != nil {
		return nil, 0, err
	}
	decoded, err := proof.DecodeFile(contents, trusted)
	if err != nil {
		return nil, 0, markMalformed(err)
	}
	verified, err := verifyProof(decoded, trusted, threshold)
	if err != nil {
		return nil, 0, err
	}
	return verified, verified.threshold, nil
}

func resolveFileArguments(network *Network, threshold Percent) (*membership.History, Percent, error) {
	threshold, thresholdErr := resolveThreshold(threshold)
	trusted, networkErr := importNetwork(network)
	err := errors.Join(thresholdErr, networkErr)
	if err == nil && network.Anchor.isExplicit() {
		err = trusted.CheckTrustPeriod(types.NewTimestamp(network.Anchor.ConfirmedAt), types.NewTimestamp(time.Now()))
	}
	return trusted, threshold, err
}

// verifyUncachedChain returns the chain of message, which starts at height, and its threshold.
func (c *Client) verifyUncachedChain(ctx context.Context, source *node, message *bulrushv1.CommitChain, height Height, threshold Percent) (*api.CommitChain, Percent, error) {
	commitChain, err := c.decodeCommitChain(ctx, source, message, threshold)
	if err != nil {
		return nil, 0, err
	}
	reached, err := proof.VerifyCommitChain(c.epochs.history, commitChain, threshold)
	return commitChain, reached, cmp.Or(checkFirstHeight(proof.GetFirstCommit(commitChain), height), err)
}
