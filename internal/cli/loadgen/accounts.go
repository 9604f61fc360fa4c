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

const maxConcurrentQueries = 64

// account is one of the senders and recipients.
type account struct {
	wallet         *client.Wallet
	address        client.Address
	scheduledCount uint64
	// balance is a lower bound on the account's spendable funds.
	balance uint64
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
	}
	return checkApplied("fund the accounts", results)
}

func (g *Generator) readAccounts(ctx context.Context, trusting *client.Client) ([]client.Account, error) {
	ctx, cancel := context.WithTimeout(ctx, g.Options.Timeout)
	defer cancel()
	states := make([]client.Account, len(g.accounts))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentQueries)
	for index := range g.accounts {
		group.Go(func() (err error) {
			// A false existence or a false zero costs at most a failed run, but the refund must not exceed the true balance.
			if states[index], err = trusting.GetAccount(ctx, g.accounts[index].address); err == nil && states[index].SpendableBalance != 0 {
				states[index], err = g.Client.GetAccount(ctx, g.accounts[index].address)
			}
			return err
		})
	}
	return states, group.Wait()
}

// RefundKey returns the funds of the accounts, except their minimum balances.
func (g *Generator) RefundKey(ctx context.Context) error {
	var transfers []client.Transfer
	for _, source := range g.accounts {
		if fee := g.Network.Parameters.TransferFee; source.balance > fee {
			signed, err := source.wallet.Sign(ctx, g.Key.GetPublicKey(), source.balance-fee)
			if err != nil {
				return fmt.Errorf("refund the key: %w", err)
			}
			transfers = append(transfers, signed)
		}
	}
	return checkApplied("refund the key", g.Client.SubmitMany(ctx, transfers, g.Options))
}

func checkApplied(action string, results []client.Result) error {
	for index := range results {
		if result := &results[index]; result.Outcome != client.Applied {
			return errors.Join(fmt.Errorf("%s: transfer %s ended as %s", action, result.ID, describeFailure(result)), result.Err)
		}
	}
	return nil
}
