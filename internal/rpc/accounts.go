package rpc

import (
	"cmp"
	"context"
	"fmt"

	"connectrpc.com/connect"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/proof"
	"github.com/bulrush-network/bulrush/internal/payments/proof/accountproof"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/rpc/convert"
	"github.com/bulrush-network/bulrush/internal/rpc/quota"
	bulrushv1 "github.com/bulrush-network/bulrush/proto/bulrush/v1"
)

func (s *service) GetAccount(ctx context.Context, request *connect.Request[bulrushv1.GetAccountRequest]) (*connect.Response[bulrushv1.GetAccountResponse], error) {
	address, _, err := convert.ParseAddress(s.network.ChainID, request.Msg.GetAddress(), "address")
	if err := checkArguments(err); err != nil {
		return nil, err
	}
	if request.Msg.GetWaitForNewBlocks() {
		if err := s.backend.WaitForNewBlocks(ctx); err != nil {
			return nil, convert.EncodeError(err)
		}
	}
	// The backend reads the state and may then wait for its threshold, so the node must be current at both times.
	wasCurrent := s.isCurrent(ctx, chain.NetworkThreshold)
	var account api.Account
	var encodedProof []byte
	if request.Msg.GetWithProof() {
		account, encodedProof, err = s.proveAccount(ctx, address)
	} else {
		account, err = s.backend.GetAccount(ctx, address)
	}
	if err != nil {
		return nil, convert.EncodeError(err)
	}
	response := convert.EncodeAccount(account)
	response.Proof, response.IsCurrent = encodedProof, request.Msg.GetWaitForNewBlocks() || (wasCurrent && s.isCurrent(ctx, chain.NetworkThreshold))
	return connect.NewResponse(response), nil
}

func (s *service) FindAccounts(ctx context.Context, request *connect.Request[bulrushv1.FindAccountsRequest]) (*connect.Response[bulrushv1.FindAccountsResponse], error) {
	addresses, err := s.parseAddresses(request.Msg.GetAddresses(), api.MaxAccountQueryCount)
	if err := checkArguments(err); err != nil {
		return nil, err
	}
	response := new(bulrushv1.FindAccountsResponse)
	for _, address := range addresses {
		var encodedProof []byte
		account, err := s.backend.GetAccount(ctx, address)
		if err == nil && account.Exists && request.Msg.GetWithProof() {
			account, encodedProof, err = s.proveAccount(ctx, address)
		}
		if err := cmp.Or(err, quota.GetTask(ctx).BeginStep()); err != nil {
			return nil, convert.EncodeError(err)
		}
		message := convert.EncodeAccount(account)
		message.Proof, response.Accounts = encodedProof, append(response.Accounts, message)
	}
	return connect.NewResponse(response), nil
}

func (s *service) parseAddresses(texts []string, maxCount int) ([]chain.PublicKey, error) {
	if len(texts) == 0 || len(texts) > maxCount {
		return nil, fmt.Errorf("addresses has %d elements, expected 1 to %d", len(texts), maxCount)
	}
	return convert.DecodeList(texts, "addresses", func(text string) (chain.PublicKey, error) {
		address, _, err := convert.ParseAddress(s.network.ChainID, text, "address")
		return address, err
	})
}

// proveAccount takes the state from the proof, so that both are of one height.
func (s *service) proveAccount(ctx context.Context, address chain.PublicKey) (api.Account, []byte, error) {
	accountProof, err := s.backend.ProveAccount(ctx, address)
	if err != nil {
		return api.Account{}, nil, err
	}
	block, err := s.backend.ReadBlockHeader(ctx, accountProof.CommitHeight, 1)
	if err != nil {
		return api.Account{}, nil, err
	}
	state, err := accountproof.Verify(&block.Commit, address, accountProof.Encoded)
	return proof.SummarizeAccount(s.getLatestNetwork(), address, &state), accountProof.Encoded, err
}

func (s *service) GetAccountProofs(
	ctx context.Context, request *connect.Request[bulrushv1.GetAccountProofsRequest],
) (*connect.Response[bulrushv1.GetAccountProofsResponse], error) {
	address, _, err := convert.ParseAddress(s.network.ChainID, request.Msg.GetAddress(), "address")
	if err := checkArguments(err); err != nil {
		return nil, err
	}
	height := chain.Height(request.Msg.GetHeight())
	if err := s.waitForHeight(ctx, height, s.backend.GetOwnThreshold()); err != nil {
		return nil, err
	}
	earlier, later, err := s.backend.ProveEnclosingStates(ctx, address, height)
	if err != nil {
		return nil, convert.EncodeError(err)
	}
	earlierSample, laterSample, err := s.backend.FindStateSamples(ctx, address, height)
	if err != nil {
		return nil, convert.EncodeError(err)
	}
	return connect.NewResponse(&bulrushv1.GetAccountProofsResponse{
		Earlier: convert.EncodeAccountProof(earlier), Later: convert.EncodeAccountProof(later),
		EarlierSample: convert.EncodeAccountProof(earlierSample), LaterSample: convert.EncodeAccountProof(laterSample),
	}), nil
}

// waitForHeight waits until height is final at threshold. The client may have the height from another node.
func (s *service) waitForHeight(ctx context.Context, height chain.Height, threshold chain.Percent) error {
	ctx, cancel := context.WithTimeout(ctx, api.DefaultTimeout)
	defer cancel()
	if err := s.backend.WaitUntilFinal(ctx, height, threshold); err != nil {
		return convert.EncodeError(fmt.Errorf("%w: height %d has not reached the threshold of %d%%", err, height, threshold))
	}
	return nil
}
