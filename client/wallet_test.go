package client

import (
	"bytes"
	"context"
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/rpc/rpctest"
	"github.com/bulrush-network/bulrush/types"
)

func getAccountKey(index int) *Key { return &Key{rpctest.DeriveKey("account", index)} }

var testPayment = Payment{Recipient: getAccountKey(5).GetPublicKey(), Amount: 5, Reference: "invoice 42"}

// expectPaymentCount checks that the recipient of testPayment has received it expectedCount times.
func expectPaymentCount(t *testing.T, ledger *rpctest.Chain, expectedCount uint64) {
	t.Helper()
	account, _ := ledger.GetAccount(t.Context(), testPayment.Recipient)
	if received := account.Balance - rpctest.InitialBalance; received != expectedCount*testPayment.Amount {
		t.Errorf("the recipient has received %d, expected %d payments of %d", received, expectedCount, testPayment.Amount)
	}
}

// produceBlocks appends a block per interval, unless the chain is stalled, until the test ends.
func produceBlocks(t *testing.T, ledger *rpctest.Chain, interval time.Duration) {
	ledger.AdvanceTime(0)
	go func() {
		for waitForDuration(t.Context(), interval) == nil {
			ledger.AdvanceTime(0)
		}
	}()
}

// remoteSigner exposes only crypto.Signer. After delay, it fails with err, or signs with signingKey.
type remoteSigner struct {
	crypto.Signer
	signingKey *Key
	delay      time.Duration
	err        error
	callCount  atomic.Int64
}

func (s *remoteSigner) Sign(random io.Reader, message []byte, options crypto.SignerOpts) ([]byte, error) {
	s.callCount.Add(1)
	time.Sleep(s.delay)
	signature, err := s.signingKey.Sign(random, message, options)
	return signature, errors.Join(err, s.err)
}

// unreadableBackend fails every account query, and counts the queries for the latest certificate.
type unreadableBackend struct {
	*rpctest.Chain
	timeQueryCount atomic.Int64
}

func (*unreadableBackend) GetAccount(context.Context, Address) (api.Account, error) {
	return api.Account{}, api.ErrUnsupported
}

func (b *unreadableBackend) WaitForCommitChain(ctx context.Context, height Height, threshold Percent, acceptsSummit bool) (*api.CommitChain, error) {
	if height == 0 {
		b.timeQueryCount.Add(1)
	}
	return b.Chain.WaitForCommitChain(ctx, height, threshold, acceptsSummit)
}

func TestEqualPaymentsOfUncoordinatedWalletsEachArrive(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		const paymentsPerWallet = 50
		backend, key := &unreadableBackend{Chain: buildChain(t, 1)}, getAccountKey(0)
		external := &remoteSigner{Signer: key, signingKey: key, delay: time.Second}
		signers := []crypto.Signer{key, key.ToEd25519(), external, external}
		var payments sync.WaitGroup
		for _, signer := range signers {
			client, _ := startClient(t, backend.Chain, Config{}, backend)
			wallet := client.NewWallet(signer)
			// A transfer that is signed and never sent blocks nothing.
			_, err := wallet.SignPayment(t.Context(), testPayment)
			expectNoError(t, err)
			for range paymentsPerWallet {
				payments.Go(func() {
					result, err := wallet.SendPayment(t.Context(), testPayment, SubmitOptions{Timeout: 2 * time.Second})
					if err != nil || result.Outcome != Applied || result.Transfer.Reference.String() != testPayment.Reference {
						t.Errorf("result is %+v, error is %v", result, err)
					}
				})
			}
		}
		payments.Wait()
		expectPaymentCount(t, backend.Chain, uint64(len(signers)*paymentsPerWallet))
		if queryCount, signatureCount := backend.timeQueryCount.Load(), external.callCount.Load(); queryCount != int64(len(signers)) || signatureCount != 2*(paymentsPerWallet+1) {
			t.Errorf("%d time queries and %d external signatures, expected one per client and one per payment", queryCount, signatureCount)
		}
	})
}

func TestFailedSignatureBlocksNoPayment(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		ledger, key := buildChain(t, 1), getAccountKey(0)
		client, _ := startClient(t, ledger, Config{}, nil)
		signer := &remoteSigner{Signer: key, signingKey: key, err: io.ErrClosedPipe}
		wallet := client.NewWallet(signer)
		if _, err := wallet.Sign(t.Context(), testPayment.Recipient, 1); !errors.Is(err, io.ErrClosedPipe) {
			t.Errorf("error is %v, expected that of the signer", err)
		}
		signer.signingKey, signer.err = GenerateKey(), nil
		if _, err := wallet.Sign(t.Context(), testPayment.Recipient, 1); err == nil {
			t.Error("the signature of another key was accepted")
		}
		signer.signingKey = key
		if result, err := wallet.Send(t.Context(), testPayment.Recipient, 1, SubmitOptions{}); err != nil || result.Outcome != Applied {
			t.Errorf("result is %+v with error %v, expected applied", result, err)
		}
		ecdsaKey, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
		expectNoError(t, err)
		if _, err := client.NewWallet(ecdsaKey).Sign(t.Context(), testPayment.Recipient, 1); err == nil {
			t.Error("an ECDSA signer was accepted")
		}
	})
}

func TestAbandonedPaymentsBlockNoLaterOne(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		ledger, key := buildChain(t, 1), getAccountKey(0)
		backend := playBehaviors(ledger, refuseAll(ReasonOverloaded), ignoreAll, refuseAll(ReasonNoQuorum), ignoreAll, ledger.Submit)
		client, _ := startClient(t, ledger, Config{MaxInFlight: 1}, backend)
		wallet := client.NewWallet(&remoteSigner{Signer: key, signingKey: key})
		for _, expected := range []Status{StatusRefused, StatusUnknown, StatusRefused, StatusUnknown, StatusFinal} {
			if result, err := wallet.SendPayment(t.Context(), testPayment, SubmitOptions{MaxRefusals: 1, Timeout: time.Second / 2}); result.Status != expected {
				t.Fatalf("result is %+v with error %v, expected %s", result, err, expected)
			}
		}
		expectPaymentCount(t, ledger, 1)
		expectReleased(t, client)
	})
}

func TestExpiryFollowsTheCertifiedTime(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		for _, test := range []struct{ chainClockOffset, expiresIn, expected time.Duration }{
			{0, 0, testWindow / 2}, {0, 5 * time.Second, 5 * time.Second}, {0, testWindow, testWindow},
			{24 * time.Hour, 0, testWindow / 2}, {-24 * time.Hour, 0, testWindow / 2}, {-24 * time.Hour, 5 * time.Second, 5 * time.Second},
		} {
			ledger := rpctest.NewChain(t, "test")
			ledger.AdvanceTime(test.chainClockOffset)
			produceBlocks(t, ledger, time.Minute/6)
			client, _ := startClient(t, ledger, Config{}, nil)
			payment := testPayment
			payment.ExpiresIn = test.expiresIn
			result, err := client.NewWallet(GenerateKey()).SendPayment(t.Context(), payment, SubmitOptions{})
			if validity := result.Transfer.GetExpiryTime().Sub(result.Time); result.Status != StatusFinal || (validity-test.expected).Abs() > time.Second {
				t.Errorf("for %+v the result is %+v with error %v, valid for %s", test, result, err, validity)
			}
		}
	})
}

func TestScheduledPaymentWaitsForItsTime(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		ledger, payment := buildChain(t, 1), testPayment
		payment.ScheduledAt = time.Now().Add(time.Minute + time.Millisecond)
		client, _ := startClient(t, ledger, Config{}, nil, nil)
		result, err := client.NewWallet(GenerateKey()).SendPayment(t.Context(), payment, SubmitOptions{})
		if delay := result.Time.Sub(payment.ScheduledAt); result.Status != StatusFinal || delay < 0 || delay > 5*time.Second {
			t.Errorf("result is %+v with error %v, expected final just after %s", result, err, payment.ScheduledAt)
		}
	})
}

func TestInvalidPaymentIsNotSigned(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		client, _ := startClient(t, buildChain(t, 1), Config{}, nil)
		for expected, change := range map[string]func(*Payment){
			"amount is 0":    func(p *Payment) { p.Amount = 0 },
			"34 bytes":       func(p *Payment) { p.Reference = strings.Repeat("é", 17) },
			"UTF-8":          func(p *Payment) { p.Reference = "\xff" },
			"schedule it":    func(p *Payment) { p.ExpiresIn = testWindow + time.Second },
			"-1s":            func(p *Payment) { p.ExpiresIn = -time.Second },
			"another expiry": func(p *Payment) { p.ExpiresIn, p.ScheduledAt = time.Second, time.Now() },
			"ExpiresAt":      func(p *Payment) { p.ScheduledAt = time.Now().AddDate(9000, 0, 0) },
		} {
			payment := testPayment
			change(&payment)
			if _, err := client.NewWallet(GenerateKey()).SignPayment(t.Context(), payment); err == nil || !strings.Contains(err.Error(), expected) {
				t.Errorf("the error for %+v is %v, expected %q", payment, err, expected)
			}
		}
	})
}

// replayingBackend returns the next of its old certificates for each query of the latest one.
type replayingBackend struct {
	*rpctest.Chain
	queryCount atomic.Uint64
}

func (b *replayingBackend) WaitForCommitChain(ctx context.Context, height Height, threshold Percent, acceptsSummit bool) (*api.CommitChain, error) {
	if height != 0 {
		return b.Chain.WaitForCommitChain(ctx, height, threshold, acceptsSummit)
	}
	block, err := b.ReadBlockHeader(ctx, Height(b.queryCount.Add(1)), threshold)
	if err != nil {
		return nil, err
	}
	return &api.CommitChain{Certificate: b.Certify(block.Commit, rpctest.ValidatorCount)}, nil
}

// distantBackend takes a second to return a certificate.
type distantBackend struct{ *rpctest.Chain }

func (b distantBackend) WaitForCommitChain(ctx context.Context, height Height, threshold Percent, acceptsSummit bool) (*api.CommitChain, error) {
	time.Sleep(time.Second)
	return b.Chain.WaitForCommitChain(ctx, height, threshold, acceptsSummit)
}

func TestFaultyNodesCannotSetTheExpiry(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		ledger, future := buildChain(t, 1), rpctest.NewChain(t, "other")
		ledger.AdvanceTime(time.Second)
		time.Sleep(2 * testWindow)
		future.AdvanceTime(10 * testWindow)
		produceBlocks(t, ledger, time.Second)
		replaying := &replayingBackend{Chain: ledger}
		for _, faulty := range []api.Backend{replaying, future, uncertifiedBackend{ledger}} {
			client, _ := startClient(t, ledger, Config{}, faulty, distantBackend{ledger})
			blockTime, err := client.GetBlockTime(t.Context())
			if age := ledger.GetTime().ToTime().Sub(blockTime); err != nil || age < 0 || age > 2*defaultStragglerTimeout {
				t.Errorf("beside a %T the block time is %s old, with error %v", faulty, age, err)
			}
		}
		if count := replaying.queryCount.Load(); count != 2 {
			t.Errorf("%d certificates were replayed, expected 2", count)
		}
	})
}

func TestPaymentWaitsForANewBlockTimeAfterALongStall(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		ledger := buildChain(t, 1)
		client, _ := startClient(t, ledger, Config{}, nil, nil)
		wallet := client.NewWallet(GenerateKey())
		_, err := client.GetBlockTime(t.Context())
		expectNoError(t, err)
		ledger.SetStalled(true)
		time.Sleep(2 * testWindow)
		start := time.Now()
		if _, err := wallet.SendPayment(t.Context(), testPayment, SubmitOptions{Timeout: time.Second}); !errors.Is(err, ErrNoBlockTime) || time.Since(start) != time.Second {
			t.Errorf("the error after %s is %v, expected ErrNoBlockTime at the timeout", time.Since(start), err)
		}
		time.AfterFunc(2*DefaultTimeout, func() { ledger.SetStalled(false) })
		if result, err := wallet.SendPayment(t.Context(), testPayment, SubmitOptions{}); result.Outcome != Applied {
			t.Errorf("result is %+v with error %v, expected applied", result, err)
		}
		expectPaymentCount(t, ledger, 1)
	})
}

// absentAccountBackend has no account for absent.
type absentAccountBackend struct {
	*rpctest.Chain
	absent Address
}

func (b absentAccountBackend) GetAccount(ctx context.Context, address Address) (api.Account, error) {
	account, err := b.Chain.GetAccount(ctx, address)
	if address == b.absent {
		account.Exists, account.Balance = false, 0
	}
	return account, err
}

func TestHexRecipientNeedsAnAccount(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		backend, existing := absentAccountBackend{buildChain(t, 1), GenerateKey().GetPublicKey()}, getAccountKey(1).GetPublicKey()
		client, _ := startClient(t, backend.Chain, Config{SkipProofs: true}, backend)
		client.network.PredecessorChainID = Hash{1}
		for text, expected := range map[string]Address{
			existing.String(): existing, parseNetwork(t, backend.Chain).FormatAddress(backend.absent): backend.absent,
			types.FormatPortableAddress(backend.absent): backend.absent, types.FormatAddress(Hash{1}, existing): existing,
		} {
			if address, err := client.ResolveRecipient(t.Context(), text); address != expected || err != nil {
				t.Errorf("%s is resolved as %s with error %v, expected %s", text, address, err, expected)
			}
		}
		for text, expected := range map[string]error{backend.absent.String(): ErrUnknownRecipient, types.FormatAddress(Hash{2}, existing): types.ErrOtherNetwork} {
			if _, err := client.ResolveRecipient(t.Context(), text); !errors.Is(err, expected) {
				t.Errorf("the error for %s is %v, expected %v", text, err, expected)
			}
		}
	})
}

func TestFormattingNeverPrintsTheSeed(t *testing.T) {
	t.Parallel()
	key := DeriveKey([32]byte(bytes.Repeat([]byte{'Z'}, 32)))
	type holder struct {
		Exported   Key
		unexported Key
		pointer    *Key
	}
	wallet := new(Client).NewWallet(key.ToEd25519())
	for _, value := range []any{key, *key, holder{*key, *key, key}, &holder{*key, *key, key}, []Key{*key}, key.private, *key.private, wallet} {
		for _, verb := range strings.Fields("%v %+v %#v %s %q %x %X %d %t %c") {
			if text := fmt.Sprintf(verb, value); regexp.MustCompile(`(?i)((90|5a|Z)(, 0x| |)){8}`).MatchString(text) {
				t.Errorf("%s of %T prints the seed: %s", verb, value, text)
			}
		}
	}
}
