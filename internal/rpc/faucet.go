package rpc

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/netip"
	"time"

	"connectrpc.com/connect"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/crypto/keys"
	"github.com/bulrush-network/bulrush/internal/crypto/sigverify"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/rpc/convert"
	"github.com/bulrush-network/bulrush/internal/rpc/quota"
	bulrushv1 "github.com/bulrush-network/bulrush/proto/bulrush/v1"
)

const (
	maxFaucetGrantsPerHour = 100_000
	// faucetWindow is the period in which a recipient gets one grant and a client address maxGrantsPerClient.
	faucetWindow       = time.Hour
	maxGrantsPerClient = 10
)

// FaucetConfig configures a faucet. In any hour it makes at most one grant to
// each recipient and ten for each client address. The limits start afresh when the node restarts.
type FaucetConfig struct {
	// Key owns the funds. Nothing else may sign with it, or grants will be refused for their nonces.
	Key *keys.PrivateKey
	// Amount is the size of one grant, at least the network's minimum balance.
	Amount uint64
	// GrantsPerHour limits all grants together in any hour.
	GrantsPerHour int
}

// faucet makes one grant at a time, so the account's nonce is always the next one to use.
type faucet struct {
	config FaucetConfig
	// lock is a mutex whose acquisition a context can cancel. It guards the fields below.
	lock chan struct{}
	// grants holds the grants of the last faucetWindow, at most config.GrantsPerHour.
	grants map[chain.PublicKey]grant
}

type grant struct {
	time   time.Time
	client netip.Prefix
}

func newFaucet(config FaucetConfig, network *chain.Network) (*faucet, error) {
	switch {
	case config.Key == nil:
		return nil, errors.New("the faucet has no key")
	case config.Amount < network.Parameters.MinimumBalance || config.Amount > transfer.MaxAmount:
		return nil, fmt.Errorf("the faucet amount is %d, expected %d (minimum_balance) to %d", config.Amount, network.Parameters.MinimumBalance, uint64(transfer.MaxAmount))
	case config.GrantsPerHour < 1 || config.GrantsPerHour > maxFaucetGrantsPerHour:
		return nil, fmt.Errorf("the faucet allows %d grants per hour, expected 1 to %d", config.GrantsPerHour, maxFaucetGrantsPerHour)
	}
	return &faucet{config: config, lock: make(chan struct{}, 1), grants: map[chain.PublicKey]grant{}}, nil
}

func (f *faucet) checkLimits(now time.Time, recipient chain.PublicKey, client netip.Prefix) error {
	maps.DeleteFunc(f.grants, func(_ chain.PublicKey, earlier grant) bool { return now.Sub(earlier.time) >= faucetWindow })
	if earlier, found := f.grants[recipient]; found {
		return newExhaustedError("address %s already received a grant; retry in %s", recipient, earlier.time.Add(faucetWindow).Sub(now).Round(time.Second))
	}
	clientGrantCount := 0
	for _, earlier := range f.grants {
		if earlier.client == client {
			clientGrantCount++
		}
	}
	if clientGrantCount >= maxGrantsPerClient {
		return newExhaustedError("this client has reached its limit of %d grants per hour", maxGrantsPerClient)
	}
	if len(f.grants) >= f.config.GrantsPerHour {
		return newExhaustedError("the faucet has reached its limit of %d grants per hour", f.config.GrantsPerHour)
	}
	return nil
}

func (s *service) RequestFunds(ctx context.Context, request *connect.Request[bulrushv1.RequestFundsRequest]) (*connect.Response[bulrushv1.RequestFundsResponse], error) {
	if s.faucet == nil {
		return nil, convert.EncodeError(fmt.Errorf("the faucet needs api.faucet_key_file: %w", api.ErrUnsupported))
	}
	var recipient chain.PublicKey
	if err := checkArguments(convert.ParseField(&recipient, request.Msg.GetAddress(), "address")); err != nil {
		return nil, err
	}
	if err := checkArguments(sigverify.ValidatePublicKey(recipient)); err != nil {
		return nil, err
	}
	response, err := s.grantFunds(ctx, recipient)
	if err != nil {
		return nil, convert.EncodeError(err)
	}
	return connect.NewResponse(response), nil
}

func (s *service) grantFunds(ctx context.Context, recipient chain.PublicKey) (*bulrushv1.RequestFundsResponse, error) {
	f, current := s.faucet, getCall(ctx)
	current.task.EndStep()
	select {
	case f.lock <- struct{}{}:
		defer func() { <-f.lock }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	if err := current.task.BeginStep(); err != nil {
		return nil, err
	}
	now := time.Now()
	if err := f.checkLimits(now, recipient, current.client); err != nil {
		return nil, err
	}
	account, err := s.backend.GetAccount(ctx, f.config.Key.GetPublicKey())
	if err != nil {
		return nil, err
	}
	if spendable := account.Balance - account.LockedBalance; spendable < f.config.Amount {
		return nil, newExhaustedError("the faucet's spendable balance %d is below the grant amount %d", spendable, f.config.Amount)
	}
	signed := transfer.Transfer{Sender: f.config.Key.GetPublicKey(), Recipient: recipient, Amount: f.config.Amount, Nonce: account.Nonce}
	signed.Sign(s.network.ChainID, f.config.Key)
	// The wait outlasts a client that disconnects, or the next grant would reuse the nonce.
	results, err := s.submitAndWait(quota.WithTask(current.handler.lifetime, current.task), &api.SubmitRequest{
		Transfers: []transfer.Transfer{signed}, Threshold: chain.NetworkThreshold, Timeout: api.DefaultTimeout, WithInclusion: true,
	})
	if err != nil {
		return nil, err
	}
	if results[0].Status == api.StatusRefused {
		// Any other node would accept the signed transfer, so it leaves this one only as a counted grant.
		return nil, &api.UnavailableError{Reason: results[0].Reason}
	}
	f.grants[recipient] = grant{time: now, client: current.client}
	s.counters.faucetGrants.Add(1)
	return &bulrushv1.RequestFundsResponse{Transfer: convert.EncodeTransfer(&signed), Result: convert.EncodeResult(&results[0])}, nil
}
