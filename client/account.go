package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/bulrush-network/bulrush/internal/crypto/sigverify"
	"github.com/bulrush-network/bulrush/internal/rpc/convert"
	bulrushv1 "github.com/bulrush-network/bulrush/proto/bulrush/v1"
)

// maxReplayedBlockCount is the distance of two states above which GetAccount checks the later one against a snapshot.
const maxReplayedBlockCount = 256

var errStateDiffers = fmt.Errorf("%w: the proved blocks yield another state", ErrInvalid)

// accountReport is one node's response to GetAccount.
type accountReport struct {
	Account
	isCurrent bool
}

type accountResponse = queryResponse[accountReport]

// GetAccount returns a balance and a next nonce that two nodes support: they report one state, or the proved blocks between
// their states explain the difference. It ignores stale nodes if two others are current, or if one proves the blocks that lead
// to its state. If only one node responds, the result is that node's word. To sign a payment, use GetNonce.
func (i *Inspector) GetAccount(ctx context.Context, address Address) (Account, error) {
	response, err := i.selectAccount(ctx, address)
	return response.value.Account, err
}

// selectAccount returns a supported response, or that of the only responding node.
func (i *Inspector) selectAccount(ctx context.Context, address Address) (accountResponse, error) {
	responses, err := i.collectCurrentAccounts(ctx, address, haveEqualStates)
	if haveEqualStates(responses) && len(i.nodes.nodes) > 2 {
		if slices.SortFunc(responses, compareHeights); i.isStateUnchanged(ctx, address, responses[0], responses[1]) {
			return responses[1], nil
		}
		responses, err = i.collectCurrentAccounts(ctx, address, nil)
	}
	if err != nil {
		return accountResponse{}, err
	}
	if len(responses) == 1 {
		return responses[0], nil
	}
	slices.SortFunc(responses, compareHeights)
	supported, err := i.findSupportedAccount(ctx, address, responses)
	// The blocks between two equal states do not show at which of the heights the state is right.
	if err != nil && haveEqualStates(responses) {
		for index, response := range slices.Backward(responses) {
			if i.verifyAccountWithGenesisOf(ctx, address, response, responses[1-index].source) == nil {
				return response, nil
			}
		}
	}
	return supported, err
}

func (i *Inspector) collectCurrentAccounts(ctx context.Context, address Address, isSufficient func([]accountResponse) bool) ([]accountResponse, error) {
	responses, err := i.collectAccounts(ctx, address, nil, isSufficient)
	if err != nil {
		return nil, err
	}
	hasStaleNode := slices.ContainsFunc(responses, isStaleReport)
	if len(i.nodes.nodes) > 1 && (hasStaleNode || (len(responses) == 2 && !haveEqualStates(responses))) {
		startTime := time.Now()
		responses = i.refreshAccounts(ctx, address, responses, isSufficient)
		// In a stall, a paused node delays refreshAccounts until ctx ends. That is no error if a current node had time to respond.
		if err := i.checkInterruption(ctx); err != nil && time.Since(startTime) < 2*i.stragglerTimeout {
			return nil, err
		}
	}
	return responses, nil
}

// findSupportedAccount returns the later response of the first pair of sorted that passes verifyStateChange. That response
// is right if either node is honest. The checks are concurrent, because a false height can delay one until its timeout.
func (i *Inspector) findSupportedAccount(ctx context.Context, address Address, sorted []accountResponse) (accountResponse, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	pairCount := len(sorted) * (len(sorted) - 1) / 2
	checked := make(chan accountResponse, pairCount)
	for index, later := range sorted {
		for _, earlier := range sorted[:index] {
			go func() {
				supported := later
				if !i.isStateUnchanged(ctx, address, earlier, later) {
					if err := i.verifyStateChange(ctx, address, earlier, later); err != nil {
						supported = accountResponse{err: fmt.Errorf("node %s reports %+v, but node %s reports %+v: %w",
							earlier.source.url, earlier.value.Account, later.source.url, later.value.Account, err)}
					}
				}
				checked <- supported
			}()
		}
	}
	var pairErr error
	for range pairCount {
		response := <-checked
		if response.err == nil {
			return response, nil
		}
		pairErr = errors.Join(pairErr, response.err)
	}
	return accountResponse{}, pairErr
}

// isStateUnchanged reports whether the node of earlier has the state of later both at or below and at or above its height.
// It then has it at that height too: each payment raises the nonce, and without one the balance only rises.
func (i *Inspector) isStateUnchanged(ctx context.Context, address Address, earlier, later accountResponse) bool {
	ctx, cancel := context.WithTimeout(ctx, i.stragglerTimeout)
	defer cancel()
	for callCount := 0; haveEqualStates([]accountResponse{earlier, later}); callCount++ {
		if earlier.value.Height >= later.value.Height || callCount == 2 {
			return earlier.value.Height >= later.value.Height
		}
		var err error
		if earlier.value, err = earlier.source.getAccount(ctx, &bulrushv1.GetAccountRequest{Address: address.String(), WaitForNewBlocks: callCount > 0}); err != nil {
			break
		}
	}
	return false
}

func isStaleReport(response accountResponse) bool { return !response.value.isCurrent }

func compareHeights(a, b accountResponse) int { return cmp.Compare(a.value.Height, b.value.Height) }

// refreshAccounts returns the responses of the nodes that finalize further blocks, or previous if there is none, as in a stall.
// If no second node supports a state, it returns two different ones.
func (i *Inspector) refreshAccounts(ctx context.Context, address Address, previous []accountResponse, isSufficient func([]accountResponse) bool) []accountResponse {
	lyingNodes := new(sync.Map)
	fresh, _ := i.collectAccounts(ctx, address, lyingNodes, isSufficient) // The caller checks for an interruption.
	if len(fresh) == 0 {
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
			return []accountResponse{fresh[0]}
		}
		// An equal state may be right at the lower height.
		if haveEqualStates([]accountResponse{other, fresh[0]}) {
			return append(others, fresh[0])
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
// Such a proof can only serve to support what another node reports. A Client's own genesis takes precedence.
func (i *Inspector) buildProofReader(ctx context.Context, source *node) (*Client, error) {
	if i.proofReader != nil {
		return i.proofReader, nil
	}
	exported, err := (&Inspector{nodes: &nodeSet{nodes: []*node{source}}, lifetime: i.lifetime}).FetchNetwork(ctx, nil)
	if err != nil {
		return nil, err
	}
	network, err := importNetwork(exported)
	return &Client{Inspector: i, network: network, verifier: sigverify.New(), commits: newCommitCache(),
		replayed: newReplayCache()}, err
}

func (i *Inspector) verifyAccountWithGenesisOf(ctx context.Context, address Address, response accountResponse, genesisSource *node) error {
	ctx, cancel := context.WithTimeout(ctx, DefaultTimeout)
	defer cancel()
	reader, err := i.buildProofReader(ctx, genesisSource)
	if err != nil {
		return err
	}
	return reader.verifyAccount(ctx, address, response)
}

// verifyStateChange checks that the later state is right if the earlier one is.
func (i *Inspector) verifyStateChange(ctx context.Context, address Address, earlier, later accountResponse) error {
	switch blockCount := later.value.Height - earlier.value.Height; {
	case blockCount == 0:
		return fmt.Errorf("%w: two states have the height %d", ErrInvalid, later.value.Height)
	case blockCount > maxReplayedBlockCount:
		return i.verifyAccountWithGenesisOf(ctx, address, later, earlier.source)
	}
	ctx, cancel := context.WithTimeout(ctx, DefaultTimeout)
	defer cancel()
	reader, err := i.buildProofReader(ctx, earlier.source)
	if err != nil {
		return err
	}
	expected, err := reader.replayBlocks(ctx, address, earlier.value.Account, later.value.Height)
	if err == nil && expected != later.value.Account {
		return fmt.Errorf("%w, %+v", errStateDiffers, expected)
	}
	return err
}

// collectAccounts waits for new blocks unless lyingNodes is nil, and adds each node to it that reports new blocks and the height 0.
func (i *Inspector) collectAccounts(ctx context.Context, address Address, lyingNodes *sync.Map, isSufficient func([]accountResponse) bool) ([]accountResponse, error) {
	waitsForNewBlocks := lyingNodes != nil
	policy := collectPolicy[accountReport]{expectedCount: confirmationCount, isSufficient: isSufficient}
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
	return accountReport{Account: Account{Exists: decoded.Exists, Balance: decoded.Balance, Nonce: decoded.Nonce, Height: decoded.Height}, isCurrent: response.Msg.GetIsCurrent()}, nil
}

var errNodeBehind = errors.New("the node is behind")

// GetActivationNonce returns the nonce that the account had when rules version 2 began.
func (c *Client) GetActivationNonce(context.Context, Address) (uint64, error) {
	return 0, ErrUnsupported
}
