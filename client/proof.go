package client

import (
	"context"
	"errors"
	"fmt"

	"connectrpc.com/connect"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/crypto/sigverify"
	"github.com/bulrush-network/bulrush/internal/payments/proof"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/rpc/convert"
	bulrushv1 "github.com/bulrush-network/bulrush/proto/bulrush/v1"
)

// Proof is a verified proof of the Entry at Position. Its hashes and signatures are opaque.
type Proof struct {
	Entry
	Position

	verified  *proof.Proof
	threshold Percent
}

// EncodeFile returns the contents of a proof file, which VerifyProofFile and `bulrush verify` check.
func (p *Proof) EncodeFile(chainID Hash) ([]byte, error) {
	if p.verified == nil {
		return nil, errors.New("the proof is empty, expected one from GetProof or VerifyProofFile")
	}
	return p.verified.EncodeFile(chainID)
}

func verifyProof(received *proof.Proof, network *chain.Network, threshold Percent) (*Proof, error) {
	reached, err := received.Verify(network, sigverify.New(), threshold)
	if err != nil {
		return nil, err
	}
	return &Proof{exportEntry(received.Entry), Position(received.Position), received, reached}, nil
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
	request := &bulrushv1.GetProofRequest{Id: id.String(), ThresholdPercent: uint32(threshold)}
	request.AcceptSummitProof = acceptsSummit
	verified, err := runSearch(ctx, c.Inspector, func(ctx context.Context, target *node) (*Proof, error) {
		response, err := target.getService().GetProof(ctx, connect.NewRequest(request))
		isDistant := isProofTooDistant(err) && threshold > chain.NetworkThreshold
		if isDistant {
			// This request fails too if it is the transfer that the node lacks.
			response, err = target.getService().GetProof(ctx, connect.NewRequest(&bulrushv1.GetProofRequest{Id: id.String()}))
		}
		if err != nil {
			return nil, err
		}
		received, entryErr := convert.DecodePositionedEntry(response.Msg.GetEntry())
		commitChain, chainErr := convert.DecodeCommitChain(response.Msg.GetCommitChain(), c.network)
		if err := errors.Join(entryErr, chainErr); err != nil {
			return nil, markMalformed(err)
		}
		if isDistant {
			if commitChain, err = c.fetchDistantChain(ctx, target, received.Height, threshold, acceptsSummit); err != nil {
				return nil, err
			}
		}
		received.ID, received.Chain = id, *commitChain
		if received.Transfer == nil || (commitChain.Summit != nil && !acceptsSummit) {
			return nil, fmt.Errorf("%w: the proof lacks its transfer, or is a summit proof that was not requested", ErrInvalid)
		}
		if err := c.verifySignatures([]api.Entry{received.Entry}); err != nil {
			return nil, err
		}
		return verifyProof(&received, c.network, threshold)
	})
	if err != nil {
		return nil, 0, err
	}
	return verified, verified.threshold, nil
}

// VerifyProofFile checks the contents of a proof file without contacting a node.
// It returns the proof and the threshold that it reaches, which is at least threshold.
// A valid proof shows a payment only if its Outcome is Applied.
func VerifyProofFile(contents []byte, network *Network, threshold Percent) (*Proof, Percent, error) {
	threshold, thresholdErr := resolveThreshold(threshold)
	trusted, networkErr := importNetwork(network)
	if err := errors.Join(thresholdErr, networkErr); err != nil {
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
