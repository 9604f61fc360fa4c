package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"connectrpc.com/connect"

	"github.com/bulrush-network/bulrush/internal/crypto/sigverify"
	"github.com/bulrush-network/bulrush/internal/rpc/convert"
	bulrushv1 "github.com/bulrush-network/bulrush/proto/bulrush/v1"
)

// maxReplayedBlockCount limits the blocks that GetAccount reads to compare two states.
const maxReplayedBlockCount = 256

var errStateDiffers = fmt.Errorf("%w: the blocks between them yield another state", ErrInvalid)

// accountReport is one node's response to GetAccount.
type accountReport struct {
	Account
	isCurrent bool
}

type accountResponse = queryResponse[accountReport]

// GetAccount returns a balance and a next nonce, which have no proof. It returns the state on which two nodes agree,
// or else the one with the median balance of three, or that of the only responding node. It ignores stale nodes
// if two others are current, or if one proves the blocks that lead to its state.
// Of two different states it returns the later one if the blocks between them
// explain the difference, and fails otherwise. To sign a payment, use GetNonce.
func (i *Inspector) GetAccount(ctx context.Context, address Address) (Account, error) {
	responses, err := i.collectAccounts(ctx, address, nil)
	if err != nil {
		return Account{}, err
	}
	hasStaleNode := slices.ContainsFunc(responses, func(response accountResponse) bool { return !response.value.isCurrent })
	if len(i.nodes.nodes) > 1 && (hasStaleNode || (len(responses) == 2 && !haveEqualStates(responses))) {
		responses = i.refreshAccounts(ctx, address, responses)
	}
	if len(responses) == 3 {
		responses = i.selectSupportedAccounts(ctx, address, responses)
	}
	if len(responses) == 2 && !haveEqualStates(responses) {
		slices.SortFunc(responses, compareHeights)
		if err := i.verifyStateChange(ctx, address, responses[0], responses[1]); err != nil {
			return Account{}, fmt.Errorf("node %s reports %+v, but node %s reports %+v: %w",
				responses[0].source.url, responses[0].value.Account, responses[1].source.url, responses[1].value.Account, err)
		}
		return responses[1].value.Account, nil
	}
	slices.SortFunc(responses, compareStates)
	return responses[(len(responses)-1)/2].value.Account, nil
}

// selectSupportedAccounts reduces three responses to the one with the median balance if the others support
// its remaining fields, and otherwise to two.
func (i *Inspector) selectSupportedAccounts(ctx context.Context, address Address, responses []accountResponse) []accountResponse {
	slices.SortFunc(responses, compareStates)
	low, median, high := responses[0].value, responses[1].value, responses[2].value
	if isBetween(median.Nonce, low.Nonce, high.Nonce) && isBetween(median.Height, low.Height, high.Height) &&
		(median.Exists == low.Exists || median.Exists == high.Exists) {
		return responses[1:2]
	}
	others := []accountResponse{responses[0], responses[2]}
	for _, other := range others {
		if pair := []accountResponse{other, responses[1]}; haveEqualStates(pair) {
			return pair
		}
	}
	for _, other := range others {
		pair := []accountResponse{other, responses[1]}
		if slices.SortFunc(pair, compareHeights); i.verifyStateChange(ctx, address, pair[0], pair[1]) == nil {
			return responses[1:2]
		}
	}
	return others
}

func isBetween[T cmp.Ordered](value, a, b T) bool { return min(a, b) <= value && value <= max(a, b) }

func compareStates(a, b accountResponse) int {
	return cmp.Or(cmp.Compare(a.value.Balance, b.value.Balance), cmp.Compare(a.value.Nonce, b.value.Nonce), compareHeights(a, b))
}

func compareHeights(a, b accountResponse) int { return cmp.Compare(a.value.Height, b.value.Height) }

// refreshAccounts returns the responses of the nodes that finalize further blocks, or previous if there is none, as in a stall.
// If no second node supports a state, it returns two different ones.
func (i *Inspector) refreshAccounts(ctx context.Context, address Address, previous []accountResponse) []accountResponse {
	lyingNodes := new(sync.Map)
	fresh, err := i.collectAccounts(ctx, address, lyingNodes)
	if err != nil {
		return previous
	}
	others := slices.DeleteFunc(slices.Clone(previous), func(response accountResponse) bool {
		_, isLying := lyingNodes.Load(response.source)
		return isLying || response.source == fresh[0].source
	})
	if len(fresh) > 1 || len(others) == 0 {
		return fresh
	}
	// A lying node can claim to be the only current one, so its height needs a proof, and its state must follow from that of another node.
	latest := slices.MaxFunc(others, compareHeights)
	if !i.isProvedAhead(ctx, fresh[0], latest) {
		return previous
	}
	isDisproved := true
	for _, other := range others {
		err := i.verifyStateChange(ctx, address, other, fresh[0])
		if err == nil {
			return fresh
		}
		// Both nodes support an equal state only at the lower height.
		if pair := []accountResponse{other, fresh[0]}; haveEqualStates(pair) {
			return pair
		}
		isDisproved = isDisproved && errors.Is(err, errStateDiffers)
	}
	if isDisproved && haveEqualStates(others) {
		return others
	}
	return []accountResponse{latest, fresh[0]}
}

func (i *Inspector) isProvedAhead(ctx context.Context, later, earlier accountResponse) bool {
	if later.value.Height <= earlier.value.Height {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, i.stragglerTimeout)
	defer cancel()
	reader, err := i.buildProofReader(ctx, earlier.source)
	if err == nil {
		_, err = reader.proveCommit(ctx, later.value.Height, DefaultThreshold, later.source, nil)
	}
	return err == nil
}

// buildProofReader returns a client that cannot submit, and that checks proofs against the genesis of source.
// Such a proof can only serve to reject what source reports.
func (i *Inspector) buildProofReader(ctx context.Context, source *node) (*Client, error) {
	exported, err := (&Inspector{nodes: &nodeSet{nodes: []*node{source}}, lifetime: i.lifetime}).FetchNetwork(ctx, nil)
	if err != nil {
		return nil, err
	}
	network, err := importNetwork(exported)
	return &Client{Inspector: i, network: network, verifier: sigverify.New(), commits: newCommitCache()}, err
}

// verifyStateChange checks that the blocks between two responses turn the earlier state into the later one.
func (i *Inspector) verifyStateChange(ctx context.Context, address Address, earlier, later accountResponse) error {
	expected, actual := earlier.value.Account, later.value.Account
	if blockCount := actual.Height - expected.Height; blockCount == 0 || blockCount > maxReplayedBlockCount {
		return fmt.Errorf("%w: the states are %d blocks apart, expected 1 to %d", ErrInvalid, blockCount, maxReplayedBlockCount)
	}
	ctx, cancel := context.WithTimeout(ctx, DefaultTimeout)
	defer cancel()
	reader, err := i.buildProofReader(ctx, earlier.source)
	if err != nil {
		return err
	}
	for block, err := range reader.StreamBlocks(ctx, BlockRange{From: expected.Height + 1, To: actual.Height, WithTransfers: true}) {
		if err != nil {
			return err
		}
		expected.applyBlock(address, block)
	}
	if expected != actual {
		return fmt.Errorf("%w, %+v", errStateDiffers, expected)
	}
	return nil
}

func (a *Account) applyBlock(address Address, block *Block) {
	a.Height = block.Commit.Height
	for _, entry := range block.Entries {
		if entry.Transfer.Sender == address {
			a.Nonce++
		}
		if entry.Outcome == Applied && entry.Transfer.Sender == address {
			a.Balance -= entry.Transfer.Amount
		}
		if entry.Outcome == Applied && entry.Transfer.Recipient == address {
			a.Exists, a.Balance = true, a.Balance+entry.Transfer.Amount
		}
	}
}

// collectAccounts waits for new blocks unless lyingNodes is nil, and adds each node to it that reports new blocks and the height 0.
func (i *Inspector) collectAccounts(ctx context.Context, address Address, lyingNodes *sync.Map) ([]accountResponse, error) {
	waitsForNewBlocks := lyingNodes != nil
	policy := collectPolicy[accountReport]{expectedCount: confirmationCount, isSufficient: haveEqualStates}
	return collectResponses(ctx, i, policy, func(ctx context.Context, target *node) (accountReport, error) {
		report, err := target.getAccount(ctx, &bulrushv1.GetAccountRequest{Address: address.String(), WaitForNewBlocks: waitsForNewBlocks})
		if err == nil && waitsForNewBlocks && report.Height == 0 {
			if report.isCurrent {
				lyingNodes.Store(target, true)
			}
			err = fmt.Errorf("%w: its height is 0 after wait_for_new_blocks", errNodeBehind)
		}
		return report, err
	})
}

// haveEqualStates reports whether there are two responses, which differ at most in their heights.
func haveEqualStates(responses []accountResponse) bool {
	if len(responses) != 2 {
		return false
	}
	first, second := responses[0].value.Account, responses[1].value.Account
	first.Height = second.Height
	return first == second
}

func (n *node) getAccount(ctx context.Context, request *bulrushv1.GetAccountRequest) (accountReport, error) {
	response, err := n.getService().GetAccount(ctx, connect.NewRequest(request))
	if err != nil {
		return accountReport{}, err
	}
	decoded := convert.DecodeAccount(response.Msg)
	return accountReport{Account{Exists: decoded.Exists, Balance: decoded.Balance, Nonce: decoded.Nonce, Height: decoded.Height}, response.Msg.GetIsCurrent()}, nil
}
