package rpc

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/netip"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/crypto/keys"
	"github.com/bulrush-network/bulrush/internal/crypto/sigverify"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/rpc/convert"
	bulrushv1 "github.com/bulrush-network/bulrush/proto/bulrush/v1"
)

const (
	maxFaucetGrantsPerHour = 100_000
	// faucetWindow is the period in which a recipient gets one grant and a client address maxGrantsPerClient.
	faucetWindow       = time.Hour
	maxGrantsPerClient = 10
)

// FaucetConfig configures a faucet. In any hour it makes at most one grant to
// each recipient and ten for each client address.
type FaucetConfig struct {
	// Key owns the funds.
	Key *keys.PrivateKey
	// Amount is the size of one grant, at least the network's minimum balance.
	Amount uint64
	// GrantsPerHour limits all grants together in any hour.
	GrantsPerHour int
	// Store makes the limits outlast a restart. If it is nil, they are only in memory.
	Store GrantStore
}

// GrantStore keeps the grants of a faucet by recipient. Calls are not concurrent.
type GrantStore interface {
	// ReadGrants returns the stored grants whose age at now is below maxAge.
	ReadGrants(now time.Time, maxAge time.Duration) (map[chain.PublicKey]Grant, error)
	// StoreGrant durably stores the entry of recipient in grants, or its absence. It may drop any stored entry that grants lacks.
	StoreGrant(grants map[chain.PublicKey]Grant, recipient chain.PublicKey) error
}

type faucet struct {
	config FaucetConfig

	mutex sync.Mutex
	// grants holds the grants of the last faucetWindow, at most config.GrantsPerHour.
	grants map[chain.PublicKey]Grant
	// openCount is the number of grants whose calls wait for a result.
	openCount uint64
}

// Grant is one payment of a faucet.
type Grant struct {
	Time   time.Time
	Client netip.Prefix
}

func newFaucet(config FaucetConfig) (*faucet, error) {
	switch {
	case config.Key == nil:
		return nil, errors.New("the faucet has no key")
	case config.Amount == 0 || config.Amount > transfer.MaxAmount:
		return nil, fmt.Errorf("the faucet amount is %d, expected 1 to %d", config.Amount, uint64(transfer.MaxAmount))
	case config.GrantsPerHour < 1 || config.GrantsPerHour > maxFaucetGrantsPerHour:
		return nil, fmt.Errorf("the faucet allows %d grants per hour, expected 1 to %d", config.GrantsPerHour, maxFaucetGrantsPerHour)
	}
	if config.Store == nil {
		return &faucet{config: config, grants: map[chain.PublicKey]Grant{}}, nil
	}
	grants, err := config.Store.ReadGrants(time.Now(), faucetWindow)
	return &faucet{config: config, grants: grants}, err
}

func (f *faucet) storeGrant(recipient chain.PublicKey) error {
	if f.config.Store == nil {
		return nil
	}
	return f.config.Store.StoreGrant(f.grants, recipient)
}

// beginGrant counts a grant if the limits allow it, and if spendable covers its cost and that of the open ones.
func (f *faucet) beginGrant(now time.Time, recipient chain.PublicKey, client netip.Prefix, spendable, cost uint64) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	maps.DeleteFunc(f.grants, func(_ chain.PublicKey, earlier Grant) bool { return now.Sub(earlier.Time) >= faucetWindow })
	if earlier, found := f.grants[recipient]; found {
		return newExhaustedError("this address already received a grant; retry in %s", earlier.Time.Add(faucetWindow).Sub(now).Round(time.Second))
	}
	clientGrantCount := 0
	for _, earlier := range f.grants {
		if earlier.Client == client {
			clientGrantCount++
		}
	}
	if clientGrantCount >= maxGrantsPerClient {
		return newExhaustedError("this client has reached its limit of %d grants per hour", maxGrantsPerClient)
	}
	if len(f.grants) >= f.config.GrantsPerHour {
		return newExhaustedError("the faucet has reached its limit of %d grants per hour", f.config.GrantsPerHour)
	}
	if spendable/cost <= f.openCount {
		return newExhaustedError("the faucet's spendable balance %d is below %d per open grant, with its fee", spendable, cost)
	}
	f.grants[recipient] = Grant{Time: now, Client: client}
	if err := f.storeGrant(recipient); err != nil {
		delete(f.grants, recipient)
		return fmt.Errorf("store the grant: %w", err)
	}
	f.openCount++
	return nil
}

// endGrant keeps the grant in the limits unless it certainly moves no funds.
func (f *faucet) endGrant(recipient chain.PublicKey, mayBeApplied bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.openCount--
	if !mayBeApplied {
		delete(f.grants, recipient)
		_ = f.storeGrant(recipient) // After a failure, a restart counts the grant again.
	}
}

func (s *service) RequestFunds(ctx context.Context, request *connect.Request[bulrushv1.RequestFundsRequest]) (*connect.Response[bulrushv1.RequestFundsResponse], error) {
	if s.faucet == nil {
		return nil, convert.EncodeError(fmt.Errorf("the faucet needs api.faucet_key_file: %w", api.ErrUnsupported))
	}
	recipient, isHex, err := convert.ParseAddress(s.network.ChainID, request.Msg.GetAddress(), "address")
	if err == nil {
		err = sigverify.ValidatePublicKey(recipient)
	}
	if err != nil {
		return nil, checkArguments(err)
	}
	// Governance can change the minimum at any time, so it must not prevent a start.
	if minimum := s.getLatestNetwork().Parameters.MinimumBalance; s.faucet.config.Amount < minimum {
		return nil, convert.EncodeError(fmt.Errorf("api.faucet_amount is %d, but creating an account takes %d: %w", s.faucet.config.Amount, minimum, api.ErrUnsupported))
	}
	if isHex {
		account, err := s.backend.GetAccount(ctx, recipient)
		if err != nil {
			return nil, convert.EncodeError(err)
		}
		if !account.Exists {
			return nil, checkArguments(errors.New("address: a hex address has no checksum and must have an account; use the Bech32m form"))
		}
	}
	response, err := s.grantFunds(ctx, recipient)
	if err != nil {
		return nil, convert.EncodeError(err)
	}
	return connect.NewResponse(response), nil
}

func (s *service) grantFunds(ctx context.Context, recipient chain.PublicKey) (*bulrushv1.RequestFundsResponse, error) {
	f, current := s.faucet, getCall(ctx)
	account, err := s.backend.GetAccount(ctx, f.config.Key.GetPublicKey())
	if err != nil {
		return nil, err
	}
	latest, err := s.waitForTimedCertificate(ctx)
	if err != nil {
		return nil, err
	}
	signed := transfer.Transfer{
		Sender: f.config.Key.GetPublicKey(), Recipient: recipient, Amount: f.config.Amount, MaxFee: s.getAnnouncedFee(),
		PaymentID: rand.Uint64(), ExpiresAt: s.getDefaultExpiry(latest.GetSignedCommit()),
	}
	if err := f.beginGrant(time.Now(), recipient, current.client, account.Balance-account.LockedBalance, signed.Amount+signed.MaxFee); err != nil {
		return nil, err
	}
	signed.Sign(s.network.ChainID, f.config.Key)
	request := api.SubmitRequest{Transfers: []transfer.Transfer{signed}, Threshold: chain.NetworkThreshold, Timeout: api.DefaultTimeout, WithInclusion: true}
	results, err := s.submitAndWait(ctx, new(request))
	// A lagging validator refuses each new transfer once, and the faucet has no other node.
	if err == nil && results[0].Status == api.StatusRefused && results[0].Reason == api.ReasonOverloaded {
		results, err = s.submitAndWait(ctx, &request)
	}
	mayBeApplied := err != nil || results[0].Status == api.StatusUnknown || results[0].Outcome == transfer.Applied
	f.endGrant(recipient, mayBeApplied)
	if mayBeApplied {
		s.counters.faucetGrants.Add(1)
	}
	if err != nil {
		return nil, err
	}
	if results[0].Status == api.StatusRefused {
		// Any other node would accept the signed transfer, so it leaves this one only as a counted grant.
		return nil, &api.UnavailableError{Reason: results[0].Reason}
	}
	return &bulrushv1.RequestFundsResponse{Transfer: convert.EncodeTransfer(&signed), Result: convert.EncodeResult(&results[0])}, nil
}
