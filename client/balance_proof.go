package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/membership"
	"github.com/bulrush-network/bulrush/internal/payments/proof"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/types"
)

// BalanceProof is a verified proof of the Account of Address. If it has an Opening, it is a statement.
type BalanceProof struct {
	Account
	// Address is the account's address.
	Address Address
	// At, unless it is zero, is the time at which Height was the last block.
	At time.Time
	// Opening is the state before Entries, or nil.
	Opening *Account
	// Since is the first block time that the Entries of a statement cover.
	Since time.Time
	// Entries lead from Opening to Account.
	Entries []HistoryEntry
	// Balances has the balance after each of Entries.
	Balances []uint64

	verified  *proof.Balance
	statement *proof.Statement
	threshold Percent
}

func (b *BalanceProof) getThreshold() Percent { return b.threshold }

func exportBalance(network *chain.Network, balance *proof.Balance, statement *proof.Statement, threshold Percent) *BalanceProof {
	exported := &BalanceProof{
		Account: exportAccount(network, balance.Address, &statement.Closing), Address: balance.Address, At: exportTime(balance.Closing.Time), Since: exportTime(statement.Since),
		Entries: exportHistoryEntries(network, statement.Entries), Balances: slices.Clone(statement.Balances), verified: balance, statement: statement, threshold: threshold,
	}
	if balance.Opening != nil {
		exported.Opening = new(exportAccount(network, balance.Address, &statement.Opening))
	}
	return exported
}

// ProveBalance returns the state of address after the last block with a time of at most at, which takes
// an archive. If at is zero, it returns the result of GetAccount.
func (c *Client) ProveBalance(ctx context.Context, address Address, at time.Time) (*BalanceProof, error) {
	return c.proveCutoffs(ctx, &proof.Balance{Address: address, Closing: buildCutoff(at, 0)})
}

// ProveStatement is ProveBalance at until, with the entries of the blocks from the time since on and the state before them.
// A zero since selects the activation of rules version 2. It fails for over 400,000 entries, which StreamHistory can list.
func (c *Client) ProveStatement(ctx context.Context, address Address, since, until time.Time) (*BalanceProof, error) {
	if !until.IsZero() && since.After(until) {
		return nil, fmt.Errorf("since %s is after until %s", since, until)
	}
	return c.proveCutoffs(ctx, &proof.Balance{Address: address, Opening: new(buildCutoff(since, -1)), Closing: buildCutoff(until, 0)})
}

// buildCutoff returns the cutoff at instant plus offset, without its height. It has no time if instant is zero.
func buildCutoff(instant time.Time, offset time.Duration) proof.Cutoff {
	if instant.IsZero() {
		return proof.Cutoff{}
	}
	return proof.Cutoff{Time: max(types.NewTimestamp(instant.Add(offset)), 1)}
}

// proveCutoffs completes balance, which has its address and the times of its cutoffs. A result can come with ErrStale.
func (c *Client) proveCutoffs(ctx context.Context, balance *proof.Balance) (_ *BalanceProof, err error) {
	var earlier, later, nearest provedState
	if balance.Opening != nil {
		if earlier, _, err = c.encloseCutoff(ctx, balance.Address, balance.Opening); err != nil {
			return nil, err
		}
	}
	var staleErr error
	if balance.Closing.Time == 0 {
		var latest latestReport
		if latest, staleErr = c.findLatestState(ctx, balance.Address); latest.source == nil {
			return nil, staleErr
		}
		later, balance.Closing.Height = latest.state, latest.state.Height
	} else if nearest, later, err = c.encloseCutoff(ctx, balance.Address, &balance.Closing); balance.Opening == nil {
		earlier = nearest
	}
	if err == nil && later.EntryCount-earlier.EntryCount > proof.MaxStatementLength {
		c.narrowCutoffs(ctx, balance, &earlier, &later)
	}
	if count := later.EntryCount - earlier.EntryCount; err == nil && balance.Opening != nil && count > proof.MaxStatementLength {
		return nil, fmt.Errorf("the account has %d entries from height %d to %d, expected at most %d; shorten the period, or list its history",
			count, earlier.Height+1, later.Height, proof.MaxStatementLength)
	}
	var requiresLinks bool
	if err == nil {
		requiresLinks, err = c.decideLinks(ctx, cmp.Or(balance.Opening, &balance.Closing).Height)
	}
	if err == nil && requiresLinks {
		err = c.linkState(ctx, &earlier, func() {})
	}
	if balance.EarlierState, balance.State = earlier.proof, later.proof; err == nil && earlier.proof.Encoded != nil {
		reader := segmentReader{client: c, address: balance.Address, earlier: &earlier.Account, later: &later.Account, keepsPaths: true, requiresLinks: requiresLinks, onProgress: func() {}}
		balance.Entries, err = reader.readEntries(ctx)
	}
	if err != nil {
		return nil, err
	}
	commits := map[Height]*chain.Commit{}
	for _, height := range balance.ListHeights() {
		proved, err := c.proveCommit(ctx, height, DefaultThreshold, nil)
		if err != nil {
			return nil, err
		}
		commits[height] = &proved.commit
	}
	statement, err := balance.Verify(c.getLatestNetwork(), commits)
	if err != nil {
		return nil, err
	}
	return exportBalance(c.getLatestNetwork(), balance, statement, DefaultThreshold), staleErr
}

// narrowCutoffs applies narrowStates to the states around balance. The first archive to respond may lack states that another has.
func (c *Client) narrowCutoffs(ctx context.Context, balance *proof.Balance, earlier, later *provedState) {
	if balance.Opening == nil {
		if balance.Closing.Time != 0 {
			c.narrowStates(ctx, balance.Address, balance.Closing.Height, earlier, later)
		}
		return
	}
	if balance.Opening.Time != 0 {
		c.narrowStates(ctx, balance.Address, balance.Opening.Height, earlier, new(provedState))
	}
	if balance.Closing.Time != 0 && later.EntryCount-earlier.EntryCount > proof.MaxStatementLength {
		c.narrowStates(ctx, balance.Address, balance.Closing.Height, new(provedState), later)
	}
}

// encloseCutoff sets the height of cutoff, which is that of the activation if it has no time, and returns the nearest provable states.
func (c *Client) encloseCutoff(ctx context.Context, address Address, cutoff *proof.Cutoff) (earlier, later provedState, err error) {
	if cutoff.Time == 0 {
		_, earlier, err = c.findEnclosingStates(ctx, address, 0, false)
		cutoff.Height = earlier.Height
		return earlier, earlier, err
	}
	if cutoff.Height, err = c.FindLastHeight(ctx, cutoff.Time.ToTime()); err != nil {
		return earlier, later, err
	}
	return c.findNearestStates(ctx, address, cutoff.Height, true)
}

// EncodeBalanceFile downloads the certificates of a result of ProveBalance or ProveStatement. It returns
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
			return c.fetchCommitChain(ctx, target, height, DefaultThreshold, false)
		})
		if err != nil {
			return nil, fmt.Errorf("read the certificate for height %d: %w", height, err)
		}
		commitChains = append(commitChains, commitChain)
	}
	return balance.verified.EncodeFile(c.epochs.history, balance.statement, commitChains)
}

// VerifyBalanceFile is VerifyProofFile for the result of EncodeBalanceFile. The state need not be the latest.
func VerifyBalanceFile(contents []byte, network *Network, threshold Percent) (*BalanceProof, Percent, error) {
	return addThreshold(verifyFile(contents, network, threshold, proof.DecodeBalanceFile, func(file *proof.BalanceFile, trusted *membership.History, threshold Percent) (*BalanceProof, error) {
		balance, statement, reached, err := file.Verify(trusted, threshold)
		if err != nil {
			return nil, markMalformed(err)
		}
		return exportBalance(trusted.GetLatest().Network, balance, statement, reached), nil
	}))
}
