package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/crypto/sigverify"
	"github.com/bulrush-network/bulrush/internal/payments/proof"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/types"
)

// BalanceProof is a verified proof of the Account of Address.
type BalanceProof struct {
	Account
	// Address is the account's address.
	Address Address
	// At, unless it is zero, is the time at which Height was the last block.
	At time.Time

	verified *proof.Balance
}

// ProveBalance returns the state of address after the last block with a time of at most at, which takes
// an archive. If at is zero, it returns the result of GetAccount. It verifies proofs even with Config.SkipProofs.
func (c *Client) ProveBalance(ctx context.Context, address Address, at time.Time) (*BalanceProof, error) {
	if at.IsZero() {
		latest, err := c.withProofs().findLatestState(ctx, address)
		if latest.source == nil {
			return nil, err
		}
		return &BalanceProof{exportAccount(c.network, address, &latest.state.Account), address, at, &proof.Balance{Address: address, State: latest.state.proof}}, err
	}
	balance, err := c.withProofs().fetchPastBalance(ctx, address, at)
	if err != nil {
		return nil, err
	}
	commits := map[Height]*chain.Commit{}
	for _, height := range balance.ListHeights() {
		if commits[height], err = c.fetchProvedCommit(ctx, height); err != nil {
			return nil, err
		}
	}
	account, err := balance.Verify(c.network, commits)
	if err != nil {
		return nil, err
	}
	return &BalanceProof{exportAccount(c.network, address, &account), address, balance.Past.Time.ToTime(), balance}, nil
}

// withProofs returns a client for reads that ignores Config.SkipProofs.
func (c *Client) withProofs() *Client {
	return &Client{Inspector: c.Inspector, network: c.network, verifier: c.verifier, commits: c.commits}
}

func (c *Client) fetchPastBalance(ctx context.Context, address Address, at time.Time) (*proof.Balance, error) {
	height, err := c.FindLastHeight(ctx, at)
	if err != nil {
		return nil, err
	}
	states, err := queryArchives(ctx, c, func(ctx context.Context, target *node) (states [2]provedState, err error) {
		if states[0], states[1], err = c.fetchEnclosingStates(ctx, target, address, height); err == nil && states[0].proof.Encoded == nil {
			err = fmt.Errorf("its earliest state is at height %d, above %d", states[1].Height, height)
		}
		return states, err
	})
	if err != nil {
		return nil, err
	}
	reader := segmentReader{client: c, address: address, earlier: &states[0].Account, later: &states[1].Account, keepsPaths: true, onProgress: func() {}}
	entries, err := reader.readEntries(ctx)
	past := &proof.PastBalance{Time: types.NewTimestamp(at), Height: height, EarlierState: states[0].proof, Entries: entries}
	return &proof.Balance{Address: address, State: states[1].proof, Past: past}, err
}

// EncodeBalanceFile downloads the certificates of a result of ProveBalance. It returns
// the contents of a proof file, which VerifyBalanceFile and `bulrush verify` check.
func (c *Client) EncodeBalanceFile(ctx context.Context, balance *BalanceProof) ([]byte, error) {
	if balance.verified == nil {
		return nil, errors.New("the proof is empty, expected one from ProveBalance")
	}
	var commitChains []*api.CommitChain
	for _, height := range balance.verified.ListHeights() {
		if count := len(commitChains); count > 0 && height <= commitChains[count-1].GetSignedCommit().Height {
			continue
		}
		commitChain, err := runRead(ctx, c.Inspector, func(ctx context.Context, target *node) (*api.CommitChain, error) {
			return c.fetchCommitChain(ctx, target, height, DefaultThreshold)
		})
		if err != nil {
			return nil, fmt.Errorf("read the certificate for height %d: %w", height, err)
		}
		commitChains = append(commitChains, commitChain)
	}
	return balance.verified.EncodeFile(c.network.ChainID, commitChains)
}

// VerifyBalanceFile is VerifyProofFile for the result of EncodeBalanceFile. The state need not be the latest.
func VerifyBalanceFile(contents []byte, network *Network, threshold Percent) (*BalanceProof, Percent, error) {
	trusted, threshold, err := resolveFileArguments(network, threshold)
	if err != nil {
		return nil, 0, err
	}
	balance, account, reached, err := proof.VerifyBalanceFile(contents, trusted, sigverify.New(), threshold)
	if err != nil {
		return nil, 0, markMalformed(err)
	}
	verified := &BalanceProof{Account: exportAccount(trusted, balance.Address, &account), Address: balance.Address, verified: balance}
	if balance.Past != nil {
		verified.At = balance.Past.Time.ToTime()
	}
	return verified, reached, nil
}
