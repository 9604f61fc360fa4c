package client

import (
	"cmp"
	"context"
	"fmt"
	"slices"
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

// maxNearEntryCount is the number of entries between two states up to which no further archive is asked for nearer ones.
// It covers the distance of two samples, and the entries of a busy account in one block.
const maxNearEntryCount = 4096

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
	proof  api.AccountProof
	commit *chain.Commit
}

// proveState verifies an account proof that source has given for the commit at height.
func (c *Client) proveState(ctx context.Context, source *node, address Address, height Height, encoded []byte) (provedState, error) {
	proved, err := c.proveCommit(ctx, max(height, 1), DefaultThreshold, source)
	if err != nil {
		return provedState{}, err
	}
	account, err := accountproof.Verify(&proved.commit, address, encoded)
	return provedState{account, api.AccountProof{CommitHeight: proved.commit.Height, Encoded: encoded}, &proved.commit}, err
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
	if c.skipProofs {
		latest, err := c.findLatestReport(ctx, latestQuery{address: address, nodeCount: 1, isTrusted: true})
		return Account{
			Exists: latest.GetExists(), Balance: latest.GetBalance(), SpendableBalance: latest.GetSpendableBalance(),
			EntryCount: latest.GetEntryCount(), Height: Height(latest.GetHeight()), Time: exportTime(chain.Timestamp(latest.GetBlockTimeMs())),
		}, err
	}
	latest, err := c.findLatestState(ctx, address)
	return exportAccount(c.getLatestNetwork(), address, &latest.state.Account), err
}

// linkState applies verifyAncestry to the commit of a state from which entries are counted. The zero state needs no proof.
func (c *Client) linkState(ctx context.Context, state *provedState, onProgress func()) error {
	if state.commit == nil {
		return nil
	}
	return c.verifyAncestry(ctx, state.commit, onProgress)
}

// HasAccounts returns the Exists of GetAccount for up to 256 addresses. An account is never closed, so one node's
// proof of any state shows that it exists. Calls are spread over the nodes, and only an absence takes a fresh read.
func (c *Client) HasAccounts(ctx context.Context, addresses []Address) ([]bool, error) {
	request := &bulrushv1.FindAccountsRequest{Addresses: convert.EncodeList(addresses, func(address *Address) string { return address.String() }), WithProof: !c.skipProofs}
	policy := queryPolicy{preferred: new(atomic.Pointer[node]), hedgeDelay: defaultStragglerTimeout}
	exists, err := runQuery(ctx, c.Inspector, policy, func(ctx context.Context, target *node) ([]bool, error) {
		response, err := callMethod(ctx, target, service.FindAccounts, request)
		exists := make([]bool, len(addresses))
		for index := 0; index < min(len(addresses), len(response.GetAccounts())) && err == nil; index++ {
			account := response.GetAccounts()[index]
			if exists[index] = account.GetExists(); exists[index] && !c.skipProofs {
				var state provedState
				state, err = c.proveState(ctx, target, addresses[index], Height(account.GetHeight()), account.GetProof())
				exists[index] = state.Exists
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

// findLatestState also fetches the epoch that decides the spendable balance, since a snapshot can precede the anchor.
func (c *Client) findLatestState(ctx context.Context, address Address) (latestReport, error) {
	latest, staleErr := c.findLatestReport(ctx, latestQuery{address: address, withProof: true, nodeCount: confirmationCount})
	if latest.source != nil {
		if err := c.fetchEarlierEpochs(ctx, nil, latest.state.Height+1); err != nil {
			return latestReport{}, err
		}
	}
	return latest, staleErr
}

// GetAccount is Client.GetAccount with the genesis of FetchNetwork, so it trusts most of the responding nodes.
func (i *Inspector) GetAccount(ctx context.Context, address Address) (Account, error) {
	network, err := i.FetchNetwork(ctx, nil)
	if err != nil {
		return Account{}, err
	}
	reader, err := newClient(i, Config{Network: network})
	if err != nil {
		return Account{}, err
	}
	return reader.GetAccount(ctx, address)
}

// GetActivationNonce returns the proved number of transfers that address sent before the activation of rules version 2.
func (c *Client) GetActivationNonce(ctx context.Context, address Address) (uint64, error) {
	_, state, err := c.findEnclosingStates(ctx, address, 0, false)
	return state.Nonce, err
}

// findEnclosingStates returns the nearest states at or below and at or above height that an archive can prove for all accounts. Height 0 selects the
// activation. Without needsEarlier, a missing earlier state is zero, which has the right EntryCount for height 0.
func (c *Client) findEnclosingStates(ctx context.Context, address Address, height Height, needsEarlier bool) (earlier, later provedState, _ error) {
	// An earlier state that leaked keys may have signed yields to the later one of another archive.
	isTrusted := func(states [2]provedState) bool { return states[0].Height >= c.findMinStateHeight(height) }
	isSufficient := func(responses [][2]provedState) bool { return slices.ContainsFunc(responses, isTrusted) }
	responses, err := collectResponses(ctx, c.Inspector, c.getArchivePolicy(), isSufficient, c.bindStatesCall(address, height, needsEarlier, false))
	if err != nil {
		return earlier, later, err
	}
	states := slices.MaxFunc(responses, func(a, b [2]provedState) int { return cmp.Compare(a[0].Height, b[0].Height) })
	return states[0], states[1], nil
}

// findNearestStates is findEnclosingStates with the archives' samples of address, which are a bounded number of entries apart.
// An archive can lack or withhold its samples, so a response with distant states waits for those of others.
func (c *Client) findNearestStates(ctx context.Context, address Address, height Height, needsEarlier bool) (earlier, later provedState, _ error) {
	isNear := func(states [2]provedState) bool {
		return states[0].Height >= c.findMinStateHeight(height) && states[1].EntryCount <= states[0].EntryCount+maxNearEntryCount
	}
	isSufficient := func(responses [][2]provedState) bool { return slices.ContainsFunc(responses, isNear) }
	responses, err := collectResponses(ctx, c.Inspector, c.getArchivePolicy(), isSufficient, c.bindStatesCall(address, height, needsEarlier, true))
	if err != nil {
		return earlier, later, err
	}
	earlier, later = responses[0][0], responses[0][1]
	selectNearestStates(responses, &earlier, &later)
	return earlier, later, nil
}

// narrowStates replaces earlier and later, which enclose height, by the nearest states that any node proves within secondResponseTimeout.
func (c *Client) narrowStates(ctx context.Context, address Address, height Height, earlier, later *provedState) {
	ctx, cancel := context.WithTimeout(ctx, secondResponseTimeout)
	defer cancel()
	policy := queryPolicy{count: len(c.nodes.nodes), stragglerTimeout: secondResponseTimeout}
	responses, _ := collectResponses(ctx, c.Inspector, policy, nil, c.bindStatesCall(address, height, false, true)) // The given states remain valid.
	selectNearestStates(responses, earlier, later)
}

// selectNearestStates replaces earlier and later by those states of responses that lie between them.
func selectNearestStates(responses [][2]provedState, earlier, later *provedState) {
	for _, states := range responses {
		if states[0].Height > earlier.Height {
			*earlier = states[0]
		}
		if states[1].Height < later.Height {
			*later = states[1]
		}
	}
}

// bindStatesCall returns the call that reads and verifies one node's response for findEnclosingStates.
func (c *Client) bindStatesCall(address Address, height Height, needsEarlier, prefersSamples bool) nodeCall[[2]provedState] {
	request := &bulrushv1.GetAccountProofsRequest{Address: address.String(), Height: uint64(height)}
	return func(ctx context.Context, target *node) (states [2]provedState, _ error) {
		response, err := callMethod(ctx, target, service.GetAccountProofs, request)
		messages := [2]*bulrushv1.AccountProof{response.GetEarlier(), response.GetLater()}
		if prefersSamples {
			messages = [2]*bulrushv1.AccountProof{cmp.Or(response.GetEarlierSample(), messages[0]), cmp.Or(response.GetLaterSample(), messages[1])}
		}
		for index, message := range messages {
			if err == nil && (message != nil || index == 1) {
				states[index], err = c.proveState(ctx, target, address, Height(message.GetCommitHeight()), message.GetProof())
			}
		}
		switch earlier, later := &states[0], &states[1]; {
		case err != nil:
		case earlier.Height > height || later.Height < height || (height == 0 && !later.IsActivation):
			err = fmt.Errorf("%w: the states at heights %d and %d do not enclose height %d", ErrInvalid, earlier.Height, later.Height, height)
		case height == 0 && !c.requiresLinks(later.commit.Height):
			// Every later commit proves the activation state, and a false nonce in it would permit paying again.
			err = fmt.Errorf("it proves the activation state with the commit at height %d, which retired keys have signed", later.commit.Height)
		case needsEarlier && earlier.proof.Encoded == nil:
			err = fmt.Errorf("its earliest state is at height %d, above %d", later.Height, height)
		}
		return states, err
	}
}
