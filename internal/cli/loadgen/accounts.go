package loadgen

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"math/big"

	"golang.org/x/sync/errgroup"

	"github.com/bulrush-network/bulrush/client"
)

const (
	maxConcurrentQueries = 64
	// maxRefundPassCount limits the refunds of an account whose balance late transfers keep changing.
	maxRefundPassCount = 8
)

// account is one of the senders and recipients.
type account struct {
	wallet         *client.Wallet
	address        client.Address
	scheduledCount uint64
	// balance is a lower bound on the account's spendable funds.
	balance uint64
	// isUncertain is set if the funds can exceed balance, because a transfer was sent and neither applied nor expired.
	isUncertain bool
}

// deriveAccounts returns the same accounts for the same key, so that later runs lock no further minimum balances.
func deriveAccounts(config *Config) []account {
	accounts := make([]account, config.AccountCount)
	for index := range accounts {
		preimage := append([]byte("bulrush load account "), config.Key.ToEd25519().Seed()...)
		key := client.DeriveKey(sha256.Sum256(binary.BigEndian.AppendUint64(preimage, uint64(index))))
		accounts[index] = account{wallet: config.Client.NewWallet(key), address: key.GetPublicKey()}
	}
	return accounts
}

// FundAccounts gives each account what its transfers and its refund cost, and creates it if trusting finds none.
// It sends nothing unless the key can pay for all of them.
func (g *Generator) FundAccounts(ctx context.Context, trusting *client.Client) error {
	funder, err := g.Client.GetAccount(ctx, g.Key.GetPublicKey())
	if err != nil {
		return fmt.Errorf("read the key's balance: %w", err)
	}
	states, err := g.readAccounts(ctx, trusting)
	if err != nil {
		return fmt.Errorf("look up the accounts: %w", err)
	}
	fee, cost := g.Network.Parameters.TransferFee, new(big.Int)
	cost.Mul(big.NewInt(int64(len(g.payments)+2*len(g.accounts))), new(big.Int).SetUint64(transferAmount+fee))
	deposits := make([]uint64, len(states))
	for index := range states {
		if !states[index].Exists {
			deposits[index] = g.Network.Parameters.MinimumBalance
			cost.Add(cost, new(big.Int).SetUint64(deposits[index]))
		}
	}
	if !cost.IsUint64() || cost.Uint64() > funder.SpendableBalance {
		return fmt.Errorf("insufficient funds: the run needs %d, but the key can spend %d; lower --rate, --duration or --accounts", cost, funder.SpendableBalance)
	}
	wallet, transfers := g.Client.NewWallet(g.Key), make([]client.Transfer, len(g.accounts))
	getBudget := func(index int) uint64 { return (g.accounts[index].scheduledCount + 1) * (transferAmount + fee) }
	for index := range g.accounts {
		if transfers[index], err = wallet.Sign(ctx, g.accounts[index].address, deposits[index]+getBudget(index)); err != nil {
			return err
		}
	}
	// An interruption waits for these results, because RefundKey needs them.
	results := g.Client.SubmitMany(context.WithoutCancel(ctx), transfers, g.Options)
	for index := range results {
		g.accounts[index].balance = states[index].SpendableBalance // A killed run leaves funds.
		if results[index].Outcome == client.Applied {
			g.accounts[index].balance += getBudget(index)
		}
		g.accounts[index].isUncertain = hasUncertainEffect(&results[index])
	}
	return checkApplied("fund the accounts", results)
}

func (g *Generator) readAccounts(ctx context.Context, trusting *client.Client) ([]client.Account, error) {
	states := make([]client.Account, len(g.accounts))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentQueries)
	for index := range g.accounts {
		group.Go(func() (err error) {
			ctx, cancel := context.WithTimeout(ctx, g.Options.Timeout)
			defer cancel()
			// A false existence or a false zero costs at most a failed run, but the refund must not exceed the true balance.
			if states[index], err = trusting.GetAccount(ctx, g.accounts[index].address); err == nil && states[index].SpendableBalance != 0 {
				states[index], err = g.Client.GetAccount(ctx, g.accounts[index].address)
			}
			return err
		})
	}
	return states, group.Wait()
}

// hasUncertainEffect reports whether result leaves open what the transfer costs its sender, or gives its recipient.
func hasUncertainEffect(result *client.Result) bool {
	return result.SendCount > 0 && result.Outcome != client.Applied && result.Status != client.StatusExpired
}

// RefundKey returns the funds of the accounts, except their minimum balances. A transfer without a result can still
// execute, and so invalidate a refund or follow it. The passes therefore repeat until no uncertain account can pay a fee.
func (g *Generator) RefundKey(ctx context.Context) error {
	var refundErr error
	fee := g.Network.Parameters.TransferFee
	for passCount := 0; ; passCount++ {
		// After a failed read, the lower bounds are still refunded.
		readErr := g.readUncertainBalances(ctx)
		fee = g.fetchFee(ctx, fee)
		var sources []*account
		for index := range g.accounts {
			// A lower bound has wrapped around if a raised fee has exceeded the account's budget.
			if source := &g.accounts[index]; source.balance > fee && source.balance <= client.MaxAmount {
				sources = append(sources, source)
			}
		}
		if len(sources) == 0 && readErr == nil {
			return nil
		}
		if passCount < maxRefundPassCount {
			refundErr = g.submitRefunds(ctx, sources, fee)
		}
		if readErr != nil || passCount == maxRefundPassCount {
			return errors.Join(refundErr, readErr, errors.New("the accounts may keep funds, which the next run with this --key and --accounts refunds"))
		}
	}
}

// fetchFee returns the current fee, with which the wallets then sign, or lastFee if the query fails.
func (g *Generator) fetchFee(ctx context.Context, lastFee uint64) uint64 {
	ctx, cancel := context.WithTimeout(ctx, g.Options.Timeout)
	defer cancel()
	latest, err := g.Client.FetchLatestEpoch(ctx)
	if err != nil {
		return lastFee
	}
	return latest.Parameters.TransferFee
}

// readUncertainBalances replaces the balance of each uncertain account by a proved one.
func (g *Generator) readUncertainBalances(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentQueries)
	for index := range g.accounts {
		if source := &g.accounts[index]; source.isUncertain {
			group.Go(func() error {
				ctx, cancel := context.WithTimeout(ctx, g.Options.Timeout)
				defer cancel()
				state, err := g.Client.GetAccount(ctx, source.address)
				if err != nil {
					return fmt.Errorf("read a balance for the refund: %w", err)
				}
				source.balance = state.SpendableBalance
				return nil
			})
		}
	}
	return group.Wait()
}

// submitRefunds sends the balance of each of sources to the key. A source becomes uncertain unless its refund is applied at fee.
func (g *Generator) submitRefunds(ctx context.Context, sources []*account, fee uint64) (err error) {
	transfers := make([]client.Transfer, len(sources))
	for index, source := range sources {
		if transfers[index], err = source.wallet.Sign(ctx, g.Key.GetPublicKey(), source.balance-fee); err != nil {
			return fmt.Errorf("refund the key: %w", err)
		}
	}
	results := g.Client.SubmitMany(ctx, transfers, g.Options)
	for index, source := range sources {
		source.balance, source.isUncertain = 0, source.isUncertain || results[index].Outcome != client.Applied || results[index].Fee != fee
	}
	return checkApplied("refund the key", results)
}

func checkApplied(action string, results []client.Result) error {
	for index := range results {
		if result := &results[index]; result.Outcome != client.Applied {
			return errors.Join(fmt.Errorf("%s: transfer %s ended as %s", action, result.ID, describeFailure(result)), result.Err)
		}
	}
	return nil
}
