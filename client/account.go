package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/proof"
	"github.com/bulrush-network/bulrush/internal/payments/proof/accountproof"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/rpc/convert"
	bulrushv1 "github.com/bulrush-network/bulrush/proto/bulrush/v1"
)

// Account is the state of one address after a block.
type Account struct {
	// Exists is false for an address that has never received funds.
	Exists bool
	// Balance is the amount that the account holds.
	Balance uint64
	// SpendableBalance is the part of Balance that can pay amounts and fees. It omits a locked minimum balance.
	SpendableBalance uint64
	// EntryCount is the length of the account's history since the activation of rules version 2.
	EntryCount uint64
	// Height is the last block that the state reflects.
	Height Height
	// Time is that of the block.
	Time time.Time
}

// provedState is a state of an account, with its verified proof.
type provedState struct {
	accountproof.Account
	proof api.AccountProof
}

func verifyState(commit *chain.Commit, address Address, encoded []byte) (provedState, error) {
	account, err := accountproof.Verify(commit, address, encoded)
	return provedState{account, api.AccountProof{CommitHeight: commit.Height, Encoded: encoded}}, markMalformed(err)
}

func exportAccount(network *chain.Network, address Address, state *accountproof.Account) Account {
	account := proof.SummarizeAccount(network, address, state)
	return Account{
		Exists: account.Exists, Balance: account.Balance, SpendableBalance: account.Balance - account.LockedBalance,
		EntryCount: account.EntryCount, Height: account.Height, Time: exportTime(account.Time),
	}
}

// GetAccount returns a proved state that reflects every transfer that was final before the call, if one of up to
// three nodes is honest and current. Together with ErrStale, it returns the latest state that has a proof.
func (c *Client) GetAccount(ctx context.Context, address Address) (Account, error) {
	latest, err := c.findLatestState(ctx, address)
	if c.skipProofs {
		return Account{
			Exists: latest.GetExists(), Balance: latest.GetBalance(), SpendableBalance: latest.GetSpendableBalance(),
			EntryCount: latest.GetEntryCount(), Height: Height(latest.GetHeight()), Time: exportTime(chain.Timestamp(latest.GetBlockTimeMs())),
		}, err
	}
	return exportAccount(c.getLatestNetwork(), address, &latest.state.Account), err
}

// HasAccounts returns the Exists of GetAccount for up to 256 addresses. An account is never closed, so one node's
// proof of any state shows that it exists. Calls are spread over the nodes, and only an absence takes a fresh read.
func (c *Client) HasAccounts(ctx context.Context, addresses []Address) ([]bool, error) {
	request := &bulrushv1.FindAccountsRequest{Addresses: convert.EncodeList(addresses, func(address *Address) string { return address.String() }), WithProof: !c.skipProofs}
	policy := queryPolicy{preferred: new(atomic.Pointer[node]), hedgeDelay: defaultStragglerTimeout}
	exists, err := runQuery(ctx, c.Inspector, policy, func(ctx context.Context, target *node) ([]bool, error) {
		response, err := callMethod(ctx, target.getService().FindAccounts, request)
		exists := make([]bool, len(addresses))
		for index := 0; index < min(len(addresses), len(response.GetAccounts())) && err == nil; index++ {
			report := latestReport{GetAccountResponse: response.GetAccounts()[index], source: target}
			if exists[index] = report.GetExists(); exists[index] && !c.skipProofs {
				err = c.proveReport(ctx, latestQuery{address: addresses[index], withProof: true}, &report)
				exists[index] = report.state.Exists
			}
		}
		return exists, err
	})
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(maxOpenProofGroupCount)
	for index := range exists {
		if !exists[index] {
			reads.Go(func() error {
				account, err := c.GetAccount(ctx, addresses[index])
				exists[index] = account.Exists
				return err
			})
		}
	}
	return exists, cmp.Or(err, reads.Wait())
}

func (c *Client) findLatestState(ctx context.Context, address Address) (latestReport, error) {
	if c.skipProofs {
		return c.findLatestReport(ctx, latestQuery{address: address, nodeCount: 1})
	}
	return c.findLatestReport(ctx, latestQuery{address: address, withProof: true, nodeCount: confirmationCount})
}

// GetAccount is Client.GetAccount with the genesis of FetchNetwork, so it trusts most of the responding nodes.
func (i *Inspector) GetAccount(ctx context.Context, address Address) (Account, error) {
	exported, err := i.FetchNetwork(ctx, nil)
	if err != nil {
		return Account{}, err
	}
	history, err := importNetwork(exported)
	if err != nil {
		return Account{}, err
	}
	reader := &Client{Inspector: i, network: history.GetGenesis(), epochs: newEpochTracker(history, exported.Anchor), verifier: history.GetVerifier(), commits: new(commitCache)}
	return reader.GetAccount(ctx, address)
}

// GetActivationNonce returns the proved number of transfers that address sent before the activation of rules version 2.
func (c *Client) GetActivationNonce(ctx context.Context, address Address) (uint64, error) {
	state, err := c.findActivationState(ctx, address)
	return state.Nonce, err
}

func (c *Client) findActivationState(ctx context.Context, address Address) (provedState, error) {
	return runRead(ctx, c.Inspector, func(ctx context.Context, target *node) (provedState, error) {
		_, first, err := c.fetchEnclosingStates(ctx, target, address, 0)
		if err == nil && !first.IsActivation {
			err = fmt.Errorf("%w: the state at height %d is not that of the activation", ErrInvalid, first.Height)
		}
		return first, err
	})
}

// findEnclosingStates returns the results of fetchEnclosingStates from an archive.
func (c *Client) findEnclosingStates(ctx context.Context, address Address, height Height) (earlier, later provedState, err error) {
	states, err := queryArchives(ctx, c, func(ctx context.Context, target *node) (states [2]provedState, err error) {
		states[0], states[1], err = c.fetchEnclosingStates(ctx, target, address, height)
		return states, err
	})
	return states[0], states[1], err
}

// fetchEnclosingStates returns the nearest states at or below and at or above height that target can prove.
// If it has no earlier one, that is zero, which has the right EntryCount for height 0.
func (c *Client) fetchEnclosingStates(ctx context.Context, target *node, address Address, height Height) (earlier, later provedState, _ error) {
	response, err := callMethod(ctx, target.getService().GetAccountProofs, &bulrushv1.GetAccountProofsRequest{
		Address: address.String(), Height: uint64(height),
	})
	if err != nil {
		return earlier, later, err
	}
	verifyMessage := func(message *bulrushv1.AccountProof) (provedState, error) {
		proved, err := c.proveCommitWithRetries(ctx, max(Height(message.GetCommitHeight()), 1), DefaultThreshold, target)
		if err != nil {
			return provedState{}, err
		}
		return verifyState(&proved.commit, address, message.GetProof())
	}
	var earlierErr error
	if message := response.GetEarlier(); message != nil {
		earlier, earlierErr = verifyMessage(message)
	}
	later, err = verifyMessage(response.GetLater())
	if err = errors.Join(earlierErr, err); err == nil && (earlier.Height > height || later.Height < height) {
		err = fmt.Errorf("%w: the states at heights %d and %d do not enclose height %d", ErrInvalid, earlier.Height, later.Height, height)
	}
	return earlier, later, err
}
