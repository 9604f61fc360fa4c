package client

import (
	"context"
	"errors"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain/membership"
	"github.com/bulrush-network/bulrush/internal/rpc"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/rpc/rpctest"
)

const afterTrustPeriod = 32 * 24 * time.Hour

func replaceAllKeys(t *testing.T, ledger *rpctest.Chain, label string) {
	for index := range rpctest.ValidatorCount {
		ledger.ReplaceKey(t, index, label)
	}
}

// startAnchoredClient returns a client with one node for each of ledgers, which share a genesis.
func startAnchoredClient(t *testing.T, anchor Anchor, ledgers ...*rpctest.Chain) *Client {
	config := Config{Network: parseNetwork(t, ledgers[0])}
	if anchor.isExplicit() {
		config.Network.Anchor = anchor
	}
	for _, ledger := range ledgers {
		config.Nodes = append(config.Nodes, startServer(t, ledger, rpc.Config{}).URL)
	}
	client, err := New(config)
	expectNoError(t, err)
	client.transport.dial = dialTestServer
	t.Cleanup(client.Close)
	return client
}

func TestClientFollowsNewKeysAndFeesFromTheGenesis(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		ledger := rpctest.NewChain(t, "test")
		ledger.AdvanceTime(0)
		client, _ := startClient(t, ledger, Config{}, nil)
		wallet, recipient := client.NewWallet(rpctest.DeriveKey("account", 0).ToEd25519()), rpctest.DeriveKey("account", 1).GetPublicKey()
		early, err := wallet.Send(t.Context(), recipient, 5, SubmitOptions{})
		expectNoError(t, err)
		replaceAllKeys(t, ledger, "second")
		ledger.ApplyActions(t, membership.Action{Kind: membership.SetParameter, Name: "transfer_fee", Value: 7})
		// The client does not know the new fee when it signs.
		refused, _ := wallet.Send(t.Context(), recipient, 5, SubmitOptions{})
		expectResult(t, refused, StatusRefused, ReasonFeeTooLow)
		late, err := wallet.Send(t.Context(), recipient, 5, SubmitOptions{})
		expectNoError(t, err)
		expectResult(t, late, StatusFinal, "")
		for id, expectedFee := range map[Hash]uint64{early.ID: 1, late.ID: 7} {
			fetched, _, err := client.GetProof(t.Context(), id, 0)
			expectNoError(t, err)
			contents, err := fetched.EncodeFile(ledger.Network.ChainID)
			expectNoError(t, err)
			if verified, _, err := VerifyProofFile(contents, parseNetwork(t, ledger), 0); err != nil || verified.Fee != expectedFee {
				t.Errorf("the file gives %+v with error %v, expected the fee %d", verified, err, expectedFee)
			}
			if stripped, _, _ := strings.Cut(string(contents), `"transitions"`); id == late.ID {
				_, _, err := VerifyProofFile([]byte(stripped+`"transitions": []}`), parseNetwork(t, ledger), 0)
				expectInvalid(t, "a file without its transitions", err)
			}
		}
		historyReader, _ := startClient(t, ledger, Config{SkipProofs: true}, nil)
		blockReader, _ := startClient(t, ledger, Config{SkipProofs: true}, nil)
		entries, historyErr := collectHistory(t.Context(), historyReader, HistoryRange{Address: recipient})
		blocks, blocksErr := collectBlocks(t.Context(), blockReader, BlockRange{From: late.Height, To: late.Height})
		if expectNoError(t, errors.Join(historyErr, blocksErr)); entries[1].Fee != 7 || blocks[0].Fee != 7 {
			t.Errorf("the fees without proofs are %d and %d, expected 7", entries[1].Fee, blocks[0].Fee)
		}
		statement, err := client.ProveStatement(t.Context(), rpctest.DeriveKey("account", 0).GetPublicKey(), time.Time{}, time.Time{})
		expectNoError(t, err)
		contents, err := client.EncodeBalanceFile(t.Context(), statement)
		expectNoError(t, err)
		if verified, _, err := VerifyBalanceFile(contents, parseNetwork(t, ledger), 0); err != nil || verified.Balances[1] != rpctest.InitialBalance-18 {
			t.Errorf("the statement is %+v with error %v, expected two payments of 5 with the fees 1 and 7", verified, err)
		}
	})
}

func TestExpiredAnchorYieldsToTheHighestEpoch(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		honest, retired := rpctest.NewChain(t, "test"), rpctest.NewChain(t, "test")
		info, err := startAnchoredClient(t, Anchor{}, honest).FetchLatestEpoch(t.Context())
		expectNoError(t, err)
		replaceAllKeys(t, honest, "second")
		time.Sleep(afterTrustPeriod)
		// The retired keys continue epoch 0 with current times.
		for range 2 * rpctest.ValidatorCount {
			retired.AdvanceTime(0)
		}
		wallet := startAnchoredClient(t, Anchor{}, retired).NewWallet(rpctest.DeriveKey("account", 0).ToEd25519())
		forged, err := wallet.Send(t.Context(), rpctest.DeriveKey("account", 1).GetPublicKey(), 5, SubmitOptions{})
		expectNoError(t, err)
		for _, anchor := range []Anchor{{}, info.Anchor} {
			client := startAnchoredClient(t, anchor, retired, honest)
			preferFirstNode(client)
			_, _, err = client.GetProof(t.Context(), forged.ID, 0)
			if err == nil || client.getLatestNetwork().Epoch != rpctest.ValidatorCount || client.GetStats().InvalidAnswerCount == 0 {
				t.Errorf("anchor %q: the forged proof gives the error %v in epoch %d", anchor, err, client.getLatestNetwork().Epoch)
			}
		}
		if _, _, err = startAnchoredClient(t, info.Anchor, retired).GetProof(t.Context(), forged.ID, 0); !errors.Is(err, ErrAnchorExpired) {
			t.Errorf("error with one node is %v, expected ErrAnchorExpired", err)
		}
		network := parseNetwork(t, honest)
		network.Anchor = info.Anchor
		if _, _, err = VerifyProofFile([]byte("{}"), network, 0); !errors.Is(err, ErrAnchorExpired) {
			t.Errorf("error without a node is %v, expected ErrAnchorExpired", err)
		}
	})
}

// The retired keys order the transfer at a height and a time of their own epoch, which the transitions do not exclude.
func TestRetiredKeysProveNoSubmissionAfterTheirEpoch(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		honest, retired := rpctest.NewChain(t, "test"), rpctest.NewChain(t, "test")
		for range 3 {
			honest.AdvanceTime(0)
		}
		replaceAllKeys(t, honest, "second")
		later := retired.SignTransfer(0, 0, 5)
		later.ExpiresAt += 3600
		later.Sign(retired.Network.ChainID, rpctest.DeriveKey("account", 0))
		retired.ForgeBlock(later)
		time.Sleep(time.Hour)
		client, _ := startClient(t, retired, Config{}, nil)
		expectNoError(t, client.epochs.history.AddEncodedTransitions(1, honest.GetHistory().EncodeTransitions(1, math.MaxInt)))
		result := client.Submit(t.Context(), Transfer(later), SubmitOptions{Timeout: time.Second})
		expectResult(t, result, StatusUnknown, ReasonTimeout)
		expectInvalid(t, "the forged result", result.Err)
	})
}

func TestTwoCertifiedBranchesNeedALaterAnchor(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		honest, retired := rpctest.NewChain(t, "test"), rpctest.NewChain(t, "test")
		replaceAllKeys(t, honest, "second")
		replaceAllKeys(t, retired, "forged")
		time.Sleep(afterTrustPeriod)
		honest.AdvanceTime(0)
		retired.AdvanceTime(0)
		client := startAnchoredClient(t, Anchor{}, retired, honest)
		// A node can make the client fetch its transitions alone, such as by refusing a fee.
		preferFirstNode(client)
		expectNoError(t, client.fetchTransitions(t.Context(), client.readNode.Load(), 1))
		for range 2 {
			if _, err := client.GetFinalHeight(t.Context(), 0); err == nil || !strings.Contains(err.Error(), "different branches") {
				t.Errorf("error is %v, expected different branches", err)
			}
		}
		info, err := startAnchoredClient(t, Anchor{}, honest).FetchLatestEpoch(t.Context())
		expectNoError(t, err)
		var anchor Anchor
		expectNoError(t, anchor.UnmarshalText([]byte(info.Anchor.String())))
		client = startAnchoredClient(t, anchor, retired, honest)
		preferFirstNode(client)
		if _, err := client.GetBlockTime(t.Context()); err != nil || client.getLatestNetwork().EpochHash != anchor.Hash {
			t.Errorf("error with the anchor is %v", err)
		}
	})
}

// unanimousBackend serves certificates of all validators.
type unanimousBackend struct{ *rpctest.Chain }

func (b unanimousBackend) WaitForCommitChain(ctx context.Context, height Height, _ Percent, _ bool) (*api.CommitChain, error) {
	commitChain, err := b.Chain.WaitForCommitChain(ctx, height, DefaultThreshold, false)
	return &api.CommitChain{Certificate: b.Certify(*commitChain.GetSignedCommit(), rpctest.ValidatorCount)}, err
}

func TestThresholdAboveATransitionIsAnError(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		ledger := rpctest.NewChain(t, "test")
		ledger.ReplaceKey(t, 0, "second")
		signed := ledger.SignTransfer(0, 1, 1)
		ledger.Order(signed)
		client, _ := startClient(t, ledger, Config{}, unanimousBackend{ledger})
		if _, _, err := client.GetProof(t.Context(), signed.ComputeID(ledger.Network.ChainID), rpctest.Threshold+1); !errors.Is(err, ErrThresholdUnreachable) {
			t.Errorf("error is %v, expected ErrThresholdUnreachable", err)
		}
		wallet := client.NewWallet(rpctest.DeriveKey("account", 0).ToEd25519())
		if result, err := wallet.Send(t.Context(), signed.Recipient, 1, SubmitOptions{Threshold: rpctest.Threshold + 1}); !errors.Is(err, ErrThresholdUnreachable) {
			t.Errorf("the payment has the result %+v and the error %v, expected ErrThresholdUnreachable", result, err)
		}
	})
}

// lateTransitionBackend lacks the latest transition until readyAt, as does a node that has only a summit proof of the epoch's last block.
type lateTransitionBackend struct {
	*rpctest.Chain
	readyAt time.Time
}

func (b lateTransitionBackend) GetHistory() *membership.History {
	if time.Now().Before(b.readyAt) {
		return membership.NewVerifierHistory(b.Network, membership.Anchor{}, nil)
	}
	return b.Chain.GetHistory()
}

func TestTimeAfterAHaltNeedsNoFurtherBlock(t *testing.T) {
	runCases(t, map[string]time.Duration{"second": time.Second, "hour": time.Hour}, func(t *testing.T, age time.Duration) {
		ledger := buildChain(t, 1)
		ledger.ApplyActions(t, membership.Action{Kind: membership.Halt})
		backend := lateTransitionBackend{ledger, time.Now().Add(2 * time.Second)}
		time.Sleep(age)
		client, _ := startClient(t, ledger, Config{}, backend)
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		if _, err := client.FindLastHeight(ctx, time.Now().Add(-age/60)); !errors.Is(err, ErrFutureTime) {
			t.Errorf("the error is %v, expected ErrFutureTime", err)
		}
	})
}
