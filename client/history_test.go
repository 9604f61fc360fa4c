package client

import (
	"context"
	"errors"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/rpc/rpctest"
	bulrushv1 "github.com/bulrush-network/bulrush/proto/bulrush/v1"
)

type historyPageMessage = bulrushv1.ListAccountTransfersResponse

// appendRandomBlocks appends blocks a second apart among accounts 0 to 3 and the treasury, with overdrafts,
// transfers to the sender, empty blocks and kept states. It calls onBlock after each.
func appendRandomBlocks(ledger *rpctest.Chain, random *rand.Rand, blockCount int, onBlock func()) {
	for range blockCount {
		time.Sleep(time.Duration(random.IntN(2)) * time.Second)
		var transfers []transfer.Transfer
		for range random.IntN(4) {
			senderIndex := random.IntN(4)
			signed := ledger.SignTransfer(senderIndex, random.Uint64(), []uint64{1, 20, 300, 5 * rpctest.InitialBalance}[random.IntN(4)])
			signed.Recipient = []Address{signed.Recipient, signed.Recipient, getTestAddress(0), signed.Sender, transfer.TreasuryAddress}[random.IntN(5)]
			signed.Sign(ledger.Network.ChainID, rpctest.DeriveKey("account", senderIndex))
			transfers = append(transfers, signed)
		}
		if ledger.Order(transfers...); len(transfers) == 0 {
			ledger.AdvanceTime(0)
		}
		if random.IntN(8) == 0 {
			ledger.KeepState()
		}
		onBlock()
	}
}

// deriveHistory returns the history of address that blocks imply.
func deriveHistory(blocks []*Block, address Address) (entries []HistoryEntry) {
	for _, block := range blocks {
		for index, entry := range block.Entries {
			if entry.Transfer.Sender == address || (entry.Transfer.Recipient == address && (entry.Outcome == Applied || !block.Commit.IsExtended)) {
				entries = append(entries, HistoryEntry{Entry: entry, Position: Position{Height: block.Commit.Height, Index: uint32(index)}, Time: block.Time, Fee: block.Fee})
			}
		}
		if fees := block.Fee * uint64(len(block.Entries)); fees != 0 && address == transfer.TreasuryAddress {
			entries = append(entries, HistoryEntry{Position: Position{Height: block.Commit.Height, Index: uint32(len(block.Entries))}, Time: block.Time, CollectedFees: fees})
		}
	}
	return entries
}

var testChains = map[string]func(*testing.T) *rpctest.Chain{
	"new chain":      func(t *testing.T) *rpctest.Chain { return rpctest.NewChain(t, "test") },
	"upgraded chain": func(t *testing.T) *rpctest.Chain { return rpctest.NewUpgradedChain(t, "test", 10) },
}

func TestHistoryOfEachRangeMatchesTheBlocks(t *testing.T) {
	runCases(t, testChains, func(t *testing.T, createChain func(*testing.T) *rpctest.Chain) {
		ledger, random := createChain(t), rand.New(rand.NewPCG(1, 2))
		appendRandomBlocks(ledger, random, 50, func() {})
		client, _ := startClient(t, ledger, Config{}, nil)
		trusting, _ := startClient(t, ledger, Config{SkipProofs: true}, nil)
		client.histories.maxSegmentLength = 10
		blocks, err := collectBlocks(t.Context(), client, BlockRange{To: ledger.GetFinalHeight(1), WithTransfers: true})
		expectNoError(t, err)
		for range 150 {
			address := []Address{getTestAddress(0), getTestAddress(1), getTestAddress(4), transfer.TreasuryAddress, {1}}[random.IntN(5)]
			first := random.IntN(len(blocks))
			end := first + 1 + random.IntN(len(blocks)-first)
			selected := HistoryRange{Address: address, From: Height(first + 1), To: Height(end)}
			if random.IntN(3) == 0 {
				selected.To, end = 0, len(blocks)
			}
			for _, reader := range []*Client{client, trusting} {
				selected.NewestFirst = random.IntN(2) == 0
				entries, err := collectHistory(t.Context(), reader, selected)
				if selected.NewestFirst {
					slices.Reverse(entries)
				}
				if expected := deriveHistory(blocks[first:end], address); err != nil || !reflect.DeepEqual(entries, expected) {
					t.Fatalf("%+v with skipProofs %t has %d entries with error %v, expected %d", selected, reader.skipProofs, len(entries), err, len(expected))
				}
			}
		}
	})
}

func TestFalseHistoryIsRejected(t *testing.T) {
	// Account 1 has six entries. foreign is a valid entry of the same blocks, which is not among them.
	type change func(page *historyPageMessage, foreign *bulrushv1.PositionedEntry)
	runCases(t, map[string]change{
		"omitted first entry": func(page *historyPageMessage, _ *bulrushv1.PositionedEntry) { page.Entries = page.GetEntries()[1:] },
		"omitted last entry":  func(page *historyPageMessage, _ *bulrushv1.PositionedEntry) { page.Entries = page.GetEntries()[:5] },
		"repeated entry":      func(page *historyPageMessage, _ *bulrushv1.PositionedEntry) { page.Entries[2] = page.GetEntries()[1] },
		"added entry": func(page *historyPageMessage, foreign *bulrushv1.PositionedEntry) {
			page.Entries = append(page.Entries, foreign)
		},
		"replaced entry": func(page *historyPageMessage, foreign *bulrushv1.PositionedEntry) { page.Entries[5] = foreign },
		"reordered":      func(page *historyPageMessage, _ *bulrushv1.PositionedEntry) { slices.Reverse(page.GetEntries()[:2]) },
		"amount":         func(page *historyPageMessage, _ *bulrushv1.PositionedEntry) { page.Entries[1].Entry.Transfer.Amount++ },
		"reference": func(page *historyPageMessage, _ *bulrushv1.PositionedEntry) {
			page.Entries[1].Entry.Transfer.Reference = "x"
		},
		"outcome": func(page *historyPageMessage, _ *bulrushv1.PositionedEntry) {
			page.Entries[1].Entry.Outcome = "insufficient_funds"
		},
		"time":         func(page *historyPageMessage, _ *bulrushv1.PositionedEntry) { page.Entries[1].BlockTimeMs++ },
		"index":        func(page *historyPageMessage, _ *bulrushv1.PositionedEntry) { page.Entries[1].Index++ },
		"false height": func(page *historyPageMessage, _ *bulrushv1.PositionedEntry) { page.Entries[5].Height = 1 << 40 },
		"no transfer":  func(page *historyPageMessage, _ *bulrushv1.PositionedEntry) { page.Entries[1].Entry.Transfer = nil },
		"signature": func(page *historyPageMessage, _ *bulrushv1.PositionedEntry) {
			page.Entries[1].Entry.Transfer.Signature = strings.Repeat("1", 128)
		},
		"fees instead of a transfer": func(page *historyPageMessage, _ *bulrushv1.PositionedEntry) {
			page.Entries[1].CollectedFees, page.Entries[1].Index, page.Entries[1].Entry = 2, 2, nil
		},
		"empty": func(page *historyPageMessage, _ *bulrushv1.PositionedEntry) { proto.Reset(page) },
		"skipping": func(page *historyPageMessage, _ *bulrushv1.PositionedEntry) {
			page.Entries, page.Next = nil, &bulrushv1.Position{Height: 3}
		},
		"not advancing": func(page *historyPageMessage, _ *bulrushv1.PositionedEntry) {
			page.Entries, page.Next = nil, &bulrushv1.Position{Height: 1, Index: 1}
		},
		"beyond the end": func(page *historyPageMessage, _ *bulrushv1.PositionedEntry) {
			page.Entries, page.Next = nil, &bulrushv1.Position{Height: 1 << 50}
		},
	}, func(t *testing.T, changePage change) {
		ledger, selected := buildChain(t, 3), HistoryRange{Address: getTestAddress(1)}
		// This transfer to account 1 moves no funds, so its count omits it.
		overdraft := ledger.SignTransfer(0, 9, 2*rpctest.InitialBalance)
		ledger.Order(overdraft)
		honest, _ := startClient(t, ledger, Config{}, nil)
		expected, err := collectHistory(t.Context(), honest, selected)
		expectNoError(t, err)
		foreign, err := findNode(honest, 0).getService().GetProof(t.Context(), connect.NewRequest(&bulrushv1.GetProofRequest{Id: overdraft.ComputeID(ledger.Network.ChainID).String()}))
		expectNoError(t, err)
		for honestCount := range 2 {
			client, _ := startClient(t, ledger, Config{}, []api.Backend{ledger, slowReadBackend{ledger, time.Second}}[:1+honestCount]...)
			falsifyNode(t, client, 0, &responseChanges{changePage: func(page *historyPageMessage) { changePage(page, foreign.Msg.GetEntry()) }})
			// Even a page that ends before the fault is withheld.
			page, err := client.ListAccountTransfers(t.Context(), HistoryRequest{Address: selected.Address, Limit: 1})
			entries, streamErr := collectHistory(t.Context(), client, selected)
			if honestCount == 0 && (len(page.Entries)+len(entries) != 0 || !errors.Is(err, ErrInvalid) || !errors.Is(streamErr, ErrInvalid)) {
				t.Errorf("the only archive gave %d and %d entries with the errors %v and %v, expected ErrInvalid", len(page.Entries), len(entries), err, streamErr)
			}
			if honestCount == 1 && (errors.Join(err, streamErr) != nil || len(expected) != 6 || !reflect.DeepEqual(entries, expected)) {
				t.Errorf("two archives gave %d entries with the errors %v and %v, expected the 6 of the honest one", len(entries), err, streamErr)
			}
		}
	})
}

func TestFalseFeeEntryIsRejected(t *testing.T) {
	runCases(t, map[string]func(*historyPageMessage){
		"amount":  func(page *historyPageMessage) { page.Entries[1].CollectedFees++ },
		"omitted": func(page *historyPageMessage) { page.Entries = page.GetEntries()[1:] },
		"twice in one block": func(page *historyPageMessage) {
			page.Entries[1].Height, page.Entries[1].Index = 1, 3
		},
	}, func(t *testing.T, change func(*historyPageMessage)) {
		client, _ := startClient(t, buildChain(t, 3), Config{}, nil)
		falsifyNode(t, client, 0, &responseChanges{changePage: change})
		_, err := collectHistory(t.Context(), client, HistoryRange{Address: transfer.TreasuryAddress})
		expectInvalid(t, "the treasury's history", err)
	})
}

func TestStatesThatDoNotEncloseTheRangeAreRejected(t *testing.T) {
	runCases(t, map[string]func(*bulrushv1.GetAccountProofsResponse){
		"early end":  func(response *bulrushv1.GetAccountProofsResponse) { response.Later = response.GetEarlier() },
		"late start": func(response *bulrushv1.GetAccountProofsResponse) { response.Earlier = response.GetLater() },
		"no end":     func(response *bulrushv1.GetAccountProofsResponse) { response.Later = nil },
	}, func(t *testing.T, change func(*bulrushv1.GetAccountProofsResponse)) {
		client, _ := startClient(t, buildChain(t, 4), Config{}, nil)
		falsifyNode(t, client, 0, &responseChanges{changeProofs: change})
		_, err := collectHistory(t.Context(), client, HistoryRange{Address: getTestAddress(0), From: 2, To: 3})
		expectInvalid(t, "the history", err)
	})
}

// countingBackend counts the history entries and the blocks with transfers that it serves.
type countingBackend struct {
	*rpctest.Chain
	entryCount, blockCount atomic.Int64
}

func (b *countingBackend) ListAccountTransfers(ctx context.Context, request api.HistoryRequest) (api.HistoryPage, error) {
	page, err := b.Chain.ListAccountTransfers(ctx, request)
	b.entryCount.Add(int64(len(page.Entries)))
	return page, err
}

func (b *countingBackend) ReadBlock(ctx context.Context, height Height, threshold Percent, withTransfers bool) (*api.Block, error) {
	if withTransfers {
		b.blockCount.Add(1)
	}
	return b.Chain.ReadBlock(ctx, height, threshold, withTransfers)
}

func TestHistoryCostsOnlyTheEntriesBetweenTwoStates(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		backend := &countingBackend{Chain: rpctest.NewUpgradedChain(t, "test", 5)}
		for range 10 {
			extendChain(backend.Chain, 10)
			backend.KeepState()
		}
		client, _ := startClient(t, backend.Chain, Config{}, backend)
		entries, err := collectHistory(t.Context(), client, HistoryRange{Address: getTestAddress(0), From: 48, To: 49})
		if len(entries) != 2 || backend.entryCount.Load() != 10 || backend.blockCount.Load() != 0 {
			t.Errorf("%d entries with error %v took %d entries and %d blocks, expected 2 from 10 and no block", len(entries), err, backend.entryCount.Load(), backend.blockCount.Load())
		}
	})
}

func TestPollerGetsAndDownloadsEachEntryOnce(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		backend := &countingBackend{Chain: buildChain(t, 1)}
		earlier := extendChain(backend.Chain, 2)
		client, _ := startClient(t, backend.Chain, Config{}, backend)
		lagging, _ := startClient(t, backend.Chain, Config{}, earlier)
		request, positions := HistoryRequest{Address: getTestAddress(1), Limit: 3}, map[Position]int{}
		pollHistory := func(reader *Client) {
			page, err := reader.ListAccountTransfers(t.Context(), request)
			expectNoError(t, err)
			for _, entry := range page.Entries {
				positions[entry.Position]++
			}
			if request.From = (Position{Height: page.FinalHeight + 1}); page.Next != nil {
				request.From = *page.Next
			}
		}
		for round := range 8 {
			pollHistory(client)
			if pollHistory(lagging); round == 4 {
				extendChain(backend.Chain, 2)
			}
		}
		for position, count := range positions {
			if count != 1 {
				t.Errorf("the entry at %+v was listed %d times", position, count)
			}
		}
		if len(positions) != 10 || backend.entryCount.Load() != 10 || request.From != (Position{Height: 6}) {
			t.Errorf("the poller has %d entries from %d served ones and continues at %+v, expected 10, 10 and height 6", len(positions), backend.entryCount.Load(), request.From)
		}
	})
}

func TestOnlyArchiveCannotOmitAnEntryBeforeTheActivation(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		ledger := rpctest.NewUpgradedChain(t, "test", 3)
		extendChain(ledger, 1)
		client, _ := startClient(t, ledger, Config{}, &tamperingBackend{Chain: ledger, changeBlock: func(block *api.Block) error {
			if block.Commit.Height == 2 {
				block.Entries = nil
			}
			return nil
		}})
		_, err := collectHistory(t.Context(), client, HistoryRange{Address: getTestAddress(1)})
		expectInvalid(t, "an old block without its entry", err)
	})
}

// gapBackend lacks the block at gapHeight.
type gapBackend struct {
	*rpctest.Chain
	gapHeight Height
}

func (b gapBackend) ListAccountTransfers(ctx context.Context, request api.HistoryRequest) (api.HistoryPage, error) {
	if request.From.Height == b.gapHeight {
		return api.HistoryPage{}, &api.PrunedError{EarliestHeight: b.gapHeight + 1}
	}
	if request.From.Height > b.gapHeight {
		return b.Chain.ListAccountTransfers(ctx, request)
	}
	request.ToHeight = b.gapHeight - 1
	page, err := b.Chain.ListAccountTransfers(ctx, request)
	page.Next = &api.Position{Height: b.gapHeight}
	return page, err
}

func TestGapOfAnArchiveFailsOnlyTheHistoriesThatItAffects(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		ledger := buildChain(t, 1)
		ledger.Order(ledger.SignTransfer(1, 9, 1))
		extendChain(ledger, 1)
		client, _ := startClient(t, ledger, Config{}, gapBackend{ledger, 2})
		expectHeight(t, heightReaders["history"], client, 2, nil)
		entries, err := collectHistory(t.Context(), client, HistoryRange{Address: getTestAddress(1)})
		if pruned, isPruned := errors.AsType[*PrunedError](err); len(entries) != 0 || !isPruned || pruned.EarliestHeight != 3 {
			t.Errorf("the history has %d entries with error %v, expected a gap below height 3", len(entries), err)
		}
	})
}

func TestHistorySpansArchivesWithDifferentGaps(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		ledger := buildChain(t, 0)
		for amount := range uint64(3) {
			ledger.Order(ledger.SignTransfer(1, 9, amount+1))
		}
		complete, _ := startClient(t, ledger, Config{}, ledger)
		expected, err := collectHistory(t.Context(), complete, HistoryRange{Address: getTestAddress(1)})
		if err != nil || len(expected) != 3 {
			t.Fatalf("the history has %d entries with error %v, expected 3", len(expected), err)
		}
		spanning, _ := startClient(t, ledger, Config{}, gapBackend{ledger, 1}, gapBackend{ledger, 3})
		if entries, err := collectHistory(t.Context(), spanning, HistoryRange{Address: getTestAddress(1)}); err != nil || !reflect.DeepEqual(entries, expected) {
			t.Errorf("the history is %+v with error %v, expected %+v", entries, err, expected)
		}
		// An entry that two archives return counts once.
		lacking, _ := startClient(t, ledger, Config{}, gapBackend{ledger, 2}, gapBackend{ledger, 2})
		_, err = collectHistory(t.Context(), lacking, HistoryRange{Address: getTestAddress(1)})
		if _, isPruned := errors.AsType[*PrunedError](err); !isPruned {
			t.Errorf("the error is %v, expected a gap at height 2", err)
		}
	})
}

// validatorBackend refuses histories after delay.
type validatorBackend struct{ slowReadBackend }

func (b validatorBackend) ProveAccount(ctx context.Context, address Address) (api.AccountProof, error) {
	return b.Chain.ProveAccount(ctx, address)
}

func (b validatorBackend) ListAccountTransfers(ctx context.Context, _ api.HistoryRequest) (api.HistoryPage, error) {
	return api.HistoryPage{}, errors.Join(waitForDuration(ctx, b.delay), api.ErrUnsupported)
}

func TestHistoryReachesTheOnlyArchiveAmongManyValidators(t *testing.T) {
	runCases(t, map[string]time.Duration{"responsive": 300 * time.Millisecond, "silent": time.Hour}, func(t *testing.T, delay time.Duration) {
		ledger := buildChain(t, 3)
		client, _ := startClient(t, ledger, Config{}, append([]api.Backend{ledger}, slices.Repeat([]api.Backend{validatorBackend{slowReadBackend{ledger, delay}}}, 59)...)...)
		findNode(client, 0).pauseRequests(time.Hour) // The archive is called last.
		startTime := time.Now()
		if expectHeight(t, heightReaders["history"], client, 3, nil); time.Since(startTime) > 2*defaultStragglerTimeout {
			t.Errorf("the history took %s, expected at most %s", time.Since(startTime), 2*defaultStragglerTimeout)
		}
		findNode(client, 0).pausedUntil, startTime = time.Time{}, time.Now()
		if _, err := collectHistory(t.Context(), client, HistoryRange{Address: getTestAddress(1)}); err != nil || time.Since(startTime) != 0 {
			t.Errorf("the next history took %s with error %v, expected the archive as its first node", time.Since(startTime), err)
		}
	})
}

// throttlingBackend serves the entries of one block per page.
type throttlingBackend struct{ slowReadBackend }

func (b throttlingBackend) ListAccountTransfers(ctx context.Context, request api.HistoryRequest) (api.HistoryPage, error) {
	request.Limit = 1
	return b.slowReadBackend.ListAccountTransfers(ctx, request)
}

func TestSlowArchiveRestartsTheTimeoutAndIsReplaced(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		ledger := buildChain(t, 40)
		slow, selected := throttlingBackend{slowReadBackend{ledger, 400 * time.Millisecond}}, HistoryRange{Address: getTestAddress(0), To: 40, Timeout: 5 * time.Second}
		for expected, backends := range map[time.Duration][]api.Backend{16 * time.Second: {slow}, time.Second: {slow, slowReadBackend{ledger, time.Second}}} {
			client, _ := startClient(t, ledger, Config{}, backends...)
			startTime := time.Now()
			if entries, err := collectHistory(t.Context(), client, selected); len(entries) != 40 || time.Since(startTime).Round(time.Second) != expected {
				t.Errorf("%d archives gave %d entries with error %v in %s, expected 40 in %s", len(backends), len(entries), err, time.Since(startTime), expected)
			}
		}
	})
}

func TestOnlyTheWaitForNodesCountsTowardTheHistoryTimeout(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		ledger := buildChain(t, 2)
		ledger.KeepState()
		extendChain(ledger, 2)
		client, _ := startClient(t, ledger, Config{}, nil)
		client.histories.maxSegmentLength = 1
		selected := HistoryRange{Address: getTestAddress(0), To: 4, Timeout: time.Second}
		for _, err := range client.StreamHistory(t.Context(), selected) {
			expectNoError(t, err)
			time.Sleep(2 * selected.Timeout)
		}
		// New entries do not extend the wait for the last height.
		go func() {
			for waitForDuration(t.Context(), 100*time.Millisecond) == nil {
				extendChain(ledger, 1)
			}
		}()
		selected.To = 100
		if _, err := collectHistory(t.Context(), client, selected); !errors.Is(err, context.DeadlineExceeded) || ledger.GetFinalHeight(1) > 20 {
			t.Errorf("the error is %v at height %d, expected a timeout by height 20", err, ledger.GetFinalHeight(1))
		}
	})
}

// slowProofBackend takes 100 ms for a commit chain.
type slowProofBackend struct{ *rpctest.Chain }

func (b slowProofBackend) WaitForCommitChain(ctx context.Context, height Height, threshold Percent, _ bool) (*api.CommitChain, error) {
	time.Sleep(100 * time.Millisecond)
	return b.Chain.WaitForCommitChain(ctx, height, threshold, false)
}

func TestHistoryRequestsItsProofsConcurrently(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		ledger := rpctest.NewChain(t, "test")
		for range 8 {
			extendChain(ledger, 1)
			for range proofGroupLength {
				ledger.AdvanceTime(0)
			}
		}
		client, _ := startClient(t, ledger, Config{}, slowProofBackend{ledger})
		startTime := time.Now()
		if expectHeight(t, heightReaders["history"], client, 8, nil); time.Since(startTime) > 300*time.Millisecond {
			t.Errorf("the history took %s, expected one round trip for its end and one for all entries", time.Since(startTime))
		}
	})
}
