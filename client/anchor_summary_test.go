package client

import (
	"context"
	"encoding/json"
	"errors"
	"reflect"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/bulrush-network/bulrush/internal/chain/membership"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/rpc/rpctest"
	bulrushv1 "github.com/bulrush-network/bulrush/proto/bulrush/v1"
	"github.com/bulrush-network/bulrush/proto/bulrush/v1/bulrushv1connect"
)

// transitionObserver counts the transitions that one node serves, and can change its summaries.
type transitionObserver struct {
	bulrushv1connect.BulrushServiceClient
	changeSummary func([]byte) []byte
	servedCount   atomic.Int64
}

func (o *transitionObserver) ListTransitions(
	ctx context.Context, request *connect.Request[bulrushv1.ListTransitionsRequest],
) (*connect.Response[bulrushv1.ListTransitionsResponse], error) {
	response, err := o.BulrushServiceClient.ListTransitions(ctx, request)
	if err == nil && o.servedCount.Add(int64(len(response.Msg.GetTransitions()))) > 0 && o.changeSummary != nil && len(response.Msg.GetTransitions()) > 0 {
		response.Msg.FirstEpochSummary = o.changeSummary(response.Msg.GetFirstEpochSummary())
	}
	return response, err
}

// anchoredChain has a transfer in each of three periods with different fees. anchors has the anchor at the start of each.
type anchoredChain struct {
	*rpctest.Chain
	anchors   [3]Anchor
	transfers [3]transfer.Transfer
	times     [3]time.Time
}

func buildAnchoredChain(t *testing.T) *anchoredChain {
	built := &anchoredChain{Chain: rpctest.NewChain(t, "test")}
	for period, label := range []string{"first", "second", "third"} {
		if period < 2 {
			built.ReplaceKey(t, 2*period, label)
			built.ReplaceKey(t, 2*period+1, label)
		}
		built.ApplyActions(t, membership.Action{Kind: membership.SetParameter, Name: "transfer_fee", Value: uint64(10 + period)})
		latest, err := startAnchoredClient(t, Anchor{}, built.Chain).FetchLatestEpoch(t.Context())
		expectNoError(t, err)
		latest.Anchor.SummaryHash = latest.SummaryHash
		expectNoError(t, built.anchors[period].UnmarshalText([]byte(latest.Anchor.String())))
		time.Sleep(time.Second)
		built.AdvanceTime(0)
		built.KeepState()
		signed := built.SignTransfer(0, uint64(period), 1)
		signed.MaxFee = 20
		signed.Sign(built.Network.ChainID, rpctest.DeriveKey("account", 0))
		built.Order(signed)
		built.transfers[period], built.times[period] = signed, time.Now()
		time.Sleep(time.Second)
		built.AdvanceTime(0)
	}
	return built
}

func (c *anchoredChain) startObservedClient(t *testing.T, anchor Anchor) (*Client, *transitionObserver) {
	client := startAnchoredClient(t, anchor, c.Chain)
	observer := &transitionObserver{BulrushServiceClient: findNode(client, 0).getService()}
	findNode(client, 0).getService = func() bulrushv1connect.BulrushServiceClient { return observer }
	return client, observer
}

func (c *anchoredChain) fetchProofFile(t *testing.T, client *Client, period int) []byte {
	t.Helper()
	fetched, _, err := client.GetProof(t.Context(), c.transfers[period].ComputeID(c.Network.ChainID), 0)
	expectNoError(t, err)
	if fetched.Fee != uint64(10+period) {
		t.Errorf("the transfer of period %d has the fee %d, expected %d", period, fetched.Fee, 10+period)
	}
	contents, err := fetched.EncodeFile(c.Network.ChainID)
	expectNoError(t, err)
	return contents
}

func (c *anchoredChain) parseAnchoredNetwork(t *testing.T, anchor Anchor) *Network {
	network := parseNetwork(t, c.Chain)
	if anchor.isExplicit() {
		network.Anchor = anchor
	}
	return network
}

func countFileTransitions(t *testing.T, contents []byte) int {
	var file struct{ Transitions []string }
	expectNoError(t, json.Unmarshal(contents, &file))
	return len(file.Transitions)
}

func TestAnchorSparesTheEarlierTransitions(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		ledger := buildAnchoredChain(t)
		client, observer := ledger.startObservedClient(t, ledger.anchors[1])
		contents := ledger.fetchProofFile(t, client, 2)
		_, err := client.ProveBalance(t.Context(), getTestAddress(0), ledger.times[1])
		expectNoError(t, err)
		if count := countFileTransitions(t, contents); count != 1 || observer.servedCount.Load() != 2 {
			t.Errorf("the file has %d transitions and the node served %d, expected 1, and that of the anchor besides", count, observer.servedCount.Load())
		}
		withoutSummary := ledger.anchors[1]
		withoutSummary.SummaryHash = Hash{}
		for anchor, isValid := range map[Anchor]bool{{}: false, ledger.anchors[0]: false, withoutSummary: false, ledger.anchors[1]: true, ledger.anchors[2]: true} {
			verified, _, err := VerifyProofFile(contents, ledger.parseAnchoredNetwork(t, anchor), 0)
			if (isValid && (err != nil || verified.Fee != 12)) || (!isValid && !errors.Is(err, membership.ErrSummaryMismatch)) {
				t.Errorf("the file gives %v from the anchor %q, expected validity %t", err, anchor, isValid)
			}
		}
		// The second anchor does not vouch for the keys of the summary.
		if _, _, err := VerifyProofFile(ledger.fetchProofFile(t, client, 1), ledger.parseAnchoredNetwork(t, ledger.anchors[2]), 0); !errors.Is(err, ErrInvalid) {
			t.Errorf("a file of a block before the verifier's anchor gives %v, expected ErrInvalid", err)
		}
	})
}

func TestFileOfEitherKindOfAnchorVerifiesAfterTheTrustPeriod(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		ledger := buildAnchoredChain(t)
		latest, err := startAnchoredClient(t, Anchor{}, ledger.Chain).FetchLatestEpoch(t.Context())
		expectNoError(t, err)
		files := map[Anchor][]byte{
			{}:                ledger.fetchProofFile(t, startAnchoredClient(t, latest.Anchor, ledger.Chain), 2),
			ledger.anchors[2]: ledger.fetchProofFile(t, startAnchoredClient(t, ledger.anchors[2], ledger.Chain), 2),
		}
		time.Sleep(afterTrustPeriod)
		for anchor, contents := range files {
			if _, _, err := VerifyProofFile(contents, ledger.parseAnchoredNetwork(t, anchor), 0); err != nil {
				t.Errorf("the file for the anchor %q gives %v", anchor, err)
			}
		}
		if _, _, err := VerifyProofFile(files[Anchor{}], ledger.parseAnchoredNetwork(t, latest.Anchor), 0); !errors.Is(err, ErrAnchorExpired) {
			t.Errorf("an expired anchor without a summary hash gives %v, expected ErrAnchorExpired", err)
		}
	})
}

func TestAnchoredClientFetchesTheEpochsOfEarlierBlocks(t *testing.T) {
	runCases(t, map[string]func(*testing.T, *anchoredChain, *Client) any{
		"proof": func(t *testing.T, ledger *anchoredChain, client *Client) any {
			return ledger.fetchProofFile(t, client, 0)
		},
		"blocks": func(t *testing.T, ledger *anchoredChain, client *Client) any {
			blocks, err := collectBlocks(t.Context(), client, BlockRange{To: ledger.GetFinalHeight(1)})
			expectNoError(t, err)
			return blocks
		},
		"history": func(t *testing.T, _ *anchoredChain, client *Client) any {
			entries, err := collectHistory(t.Context(), client, HistoryRange{Address: getTestAddress(0)})
			expectNoError(t, err)
			return entries
		},
		"time": func(t *testing.T, ledger *anchoredChain, client *Client) any {
			height, err := client.FindLastHeight(t.Context(), ledger.times[0])
			expectNoError(t, err)
			return height
		},
		"all epochs": func(t *testing.T, _ *anchoredChain, client *Client) any {
			latest, err := client.FetchAllEpochs(t.Context())
			expectNoError(t, err)
			return latest.Transitions
		},
	}, func(t *testing.T, read func(*testing.T, *anchoredChain, *Client) any) {
		ledger := buildAnchoredChain(t)
		anchored := startAnchoredClient(t, ledger.anchors[1], ledger.Chain)
		ledger.fetchProofFile(t, anchored, 2)
		if !reflect.DeepEqual(read(t, ledger, anchored), read(t, ledger, startAnchoredClient(t, Anchor{}, ledger.Chain))) {
			t.Error("the result differs from that of a client without an anchor")
		}
		if count := countFileTransitions(t, ledger.fetchProofFile(t, anchored, 2)); count != 1 {
			t.Errorf("the file of a later block then has %d transitions, expected 1", count)
		}
	})
}

func TestNodeCannotFalsifyTheSummaryOfAnAnchor(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		ledger := buildAnchoredChain(t)
		history := ledger.GetHistory()
		summary := history.EncodeSummary(history.GetLatest().Network)
		anchor := history.BuildAnchor(history.GetLatest().Network)
		for offset := range summary {
			summary[offset] ^= 1
			verifier := membership.NewVerifierHistory(history.GetGenesis(), anchor, history.GetVerifier())
			if err := verifier.AddSummarizedEpochs(summary, nil); err == nil || verifier.GetLatest().Network.Epoch != 0 {
				t.Errorf("a summary with a change at offset %d is accepted", offset)
			}
			summary[offset] ^= 1
		}
		for name, change := range map[string]func([]byte) []byte{
			"missing": func([]byte) []byte { return nil },
			"earlier": func([]byte) []byte { return history.EncodeSummary(history.GetLatest().Network.Previous) },
		} {
			client, observer := ledger.startObservedClient(t, ledger.anchors[2])
			observer.changeSummary = change
			if count := countFileTransitions(t, ledger.fetchProofFile(t, client, 2)); count != 0 || observer.servedCount.Load() <= int64(anchor.Epoch) {
				t.Errorf("with the %s summary, the file has %d transitions and the node served %d, expected none and all", name, count, observer.servedCount.Load())
			}
		}
	})
}
