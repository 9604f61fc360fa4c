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
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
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
	verifiedProof
}

// ExpiryProof is a verified proof that Transfer was never ordered, and never will be.
type ExpiryProof struct {
	// Transfer is signed by its sender. The proof says nothing about another transfer of the same payment.
	Transfer Transfer
	// Height is the block that proves the expiry.
	Height Height
	// Time is that of the block.
	Time time.Time
	verifiedProof
}

type verifiedProof struct {
	encodeFile func(Hash, *membership.History) ([]byte, error)
	history    *membership.History
	threshold  Percent
}

// EncodeFile returns the contents of a proof file, which `bulrush verify` checks, as does VerifyProofFile or VerifyExpiryFile.
func (p *verifiedProof) EncodeFile(chainID Hash) ([]byte, error) {
	if p.encodeFile == nil {
		return nil, errors.New("the proof is empty, expected one from a Client or from a file")
	}
	return p.encodeFile(chainID, p.history)
}

func (p *verifiedProof) getThreshold() Percent { return p.threshold }

// addThreshold turns the result of a verification into that of an exported function.
func addThreshold[T interface{ getThreshold() Percent }](verified T, err error) (none T, _ Percent, _ error) {
	if err != nil {
		return none, 0, err
	}
	return verified, verified.getThreshold(), nil
}

func verifyProof(received *proof.Proof, history *membership.History, threshold Percent) (*Proof, error) {
	reached, err := received.Verify(history, threshold)
	commit := proof.GetFirstCommit(&received.Chain)
	fee := proof.GetFee(history.GetLatest().Network, commit)
	return &Proof{exportEntry(&received.Entry), received.Position, exportTime(commit.Time), fee, verifiedProof{received.EncodeFile, history, reached}}, err
}

// verifyExpiry requires at least DefaultThreshold, because an expiry permits signing the payment again.
func verifyExpiry(received *proof.Expiry, history *membership.History, threshold Percent) (*ExpiryProof, error) {
	reached, err := received.Verify(history, max(threshold, DefaultThreshold))
	commit := proof.GetFirstCommit(&received.Chain)
	return &ExpiryProof{Transfer(received.Transfer), commit.Height, exportTime(commit.Time), verifiedProof{received.EncodeFile, history, reached}}, err
}

// GetProof returns a verified proof of a final transfer and the threshold that it reaches.
// It holds a certificate, so its file has version 1.
func (c *Client) GetProof(ctx context.Context, id Hash, threshold Percent) (*Proof, Percent, error) {
	return addThreshold(c.searchProof(ctx, id, threshold, false))
}

// GetSummitProof is GetProof, but prefers a summit proof, whose file has version 2. Nodes have one
// for their latest blocks only, one round before the certificate.
func (c *Client) GetSummitProof(ctx context.Context, id Hash, threshold Percent) (*Proof, Percent, error) {
	return addThreshold(c.searchProof(ctx, id, threshold, true))
}

func (c *Client) searchProof(ctx context.Context, id Hash, threshold Percent, acceptsSummit bool) (*Proof, error) {
	threshold, err := resolveThreshold(threshold)
	if err != nil {
		return nil, err
	}
	return searchTransfer(ctx, c, func(ctx context.Context, target *node) (*Proof, error) {
		return c.fetchProof(ctx, target, id, threshold, acceptsSummit)
	})
}

// fetchProof returns the verified proof of one node.
func (c *Client) fetchProof(ctx context.Context, target *node, id Hash, threshold Percent, acceptsSummit bool) (*Proof, error) {
	// Up to the network's threshold, no proof is too distant for one response.
	request := &bulrushv1.GetProofRequest{Id: id.String(), ThresholdPercent: uint32(min(threshold, chain.NetworkThreshold)), AcceptSummitProof: acceptsSummit}
	response, err := callMethod(ctx, target, service.GetProof, request)
	if err != nil {
		return nil, err
	}
	received, err := convert.DecodeHistoryEntry(response.GetEntry())
	if received.ID = id; err != nil {
		return nil, markMalformed(err)
	}
	commitChain, err := c.decodeCommitChain(ctx, target, response.GetCommitChain(), threshold)
	if err == nil && threshold > chain.NetworkThreshold {
		commitChain, err = c.fetchJoinedCommitChain(ctx, target, received.Height, threshold, acceptsSummit)
	}
	if err = cmp.Or(err, c.verifySignatures(received)); err != nil {
		return nil, err
	}
	if received.Transfer == nil || (commitChain.Summit != nil && !acceptsSummit) {
		return nil, fmt.Errorf("%w: the proof lacks its transfer, or is a summit proof that was not requested", ErrInvalid)
	}
	verified, err := verifyProof(&proof.Proof{Entry: received.Entry, Position: received.Position, Path: received.Path, Chain: *commitChain}, c.epochs.history, threshold)
	if err != nil {
		return nil, err
	}
	if err := c.confirmCommits(ctx, target, listCommits(commitChain)); err != nil {
		return nil, err
	}
	return verified, c.confirmResult(ctx, proof.GetFirstCommit(commitChain), received.Transfer, received.Outcome)
}

// GetExpiryProof returns a verified proof that expired was not ordered, and the threshold that it reaches. It waits for the expiry.
func (c *Client) GetExpiryProof(ctx context.Context, expired Transfer, threshold Percent) (*ExpiryProof, Percent, error) {
	threshold, err := resolveThreshold(max(threshold, DefaultThreshold))
	if err != nil {
		return nil, 0, err
	}
	return addThreshold(runRead(ctx, c.Inspector, func(ctx context.Context, target *node) (*ExpiryProof, error) {
		absences, err := c.fetchAbsences(ctx, target, []*Transfer{&expired}, threshold)
		if err != nil || absences[0].Absence == nil {
			return nil, cmp.Or(err, errOrdered)
		}
		commitChain, err := c.fetchJoinedCommitChain(ctx, target, absences[0].Height, threshold, false)
		if err != nil {
			return nil, err
		}
		verified, err := verifyExpiry(&proof.Expiry{Transfer: transfer.Transfer(expired), Absence: absences[0].Absence, Chain: *commitChain}, c.epochs.history, threshold)
		if err != nil {
			return nil, err
		}
		return verified, c.verifyAncestry(ctx, proof.GetFirstCommit(commitChain), func() {})
	}))
}

// VerifyProofFile checks the proof file of a final transfer without contacting a node.
// It returns the proof and the threshold that it reaches, which is at least threshold.
// A valid proof shows a payment only if its Outcome is Applied.
func VerifyProofFile(contents []byte, network *Network, threshold Percent) (*Proof, Percent, error) {
	return addThreshold(verifyFile(contents, network, threshold, proof.DecodeFile, verifyProof))
}

// VerifyExpiryFile is VerifyProofFile for the file of an ExpiryProof.
func VerifyExpiryFile(contents []byte, network *Network, threshold Percent) (*ExpiryProof, Percent, error) {
	return addThreshold(verifyFile(contents, network, threshold, proof.DecodeExpiryFile, verifyExpiry))
}

func verifyFile[Decoded, Verified any](
	contents []byte, network *Network, threshold Percent,
	decode func([]byte, *membership.History) (*Decoded, error), verify func(*Decoded, *membership.History, Percent) (*Verified, error),
) (*Verified, error) {
	threshold, thresholdErr := resolveThreshold(threshold)
	trusted, err := importNetwork(network)
	if err := errors.Join(thresholdErr, err); err != nil {
		return nil, err
	}
	decoded, err := decode(contents, trusted)
	// A file that starts at the anchor's own epoch may have no other root of trust, so only it is exempt from the trust period.
	if network.Anchor.isExplicit() && !trusted.HasAnchorSummary() {
		if err := trusted.CheckTrustPeriod(types.NewTimestamp(network.Anchor.ConfirmedAt), types.NewTimestamp(time.Now())); err != nil {
			return nil, err
		}
	}
	if err != nil {
		return nil, markMalformed(err)
	}
	return verify(decoded, trusted, threshold)
}
