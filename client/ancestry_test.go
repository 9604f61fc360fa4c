package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain/membership"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/rpc/rpctest"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

const (
	honestAmount, forgedAmount = 5, 900
	// laterAmount is paid after the trust period.
	laterAmount = 7
)

// leakedKeysBackend takes block 1, its transfer and its state from the branch of the retired keys.
type leakedKeysBackend struct {
	*branchBackend
	// omitsLaterEntries lists the forged entry alone, in any range.
	omitsLaterEntries bool
}

func (b leakedKeysBackend) ListAccountTransfers(ctx context.Context, request api.HistoryRequest) (api.HistoryPage, error) {
	forged, forgedErr := b.retired.ListAccountTransfers(ctx, request)
	if b.omitsLaterEntries {
		return forged, forgedErr
	}
	request.From.Height = max(request.From.Height, 2)
	page, err := b.Chain.ListAccountTransfers(ctx, request)
	page.Entries = append(forged.Entries, page.Entries...)
	return page, errors.Join(forgedErr, err)
}

func (b leakedKeysBackend) ProveEnclosingStates(ctx context.Context, address Address, height Height) (earlier, later api.AccountProof, _ error) {
	if height == 0 || b.omitsLaterEntries {
		return b.Chain.ProveEnclosingStates(ctx, address, height)
	}
	return b.branchBackend.ProveEnclosingStates(ctx, address, height)
}

// newLeakedKeysBackend returns a chain on which account 1 receives honestAmount in block 1, and laterAmount once the keys of that block may have leaked.
// The branch has a payment of each of forgedAmounts in its block 1.
func newLeakedKeysBackend(t *testing.T, forgedAmounts ...uint64) leakedKeysBackend {
	backend := &branchBackend{Chain: rpctest.NewChain(t, "test"), retired: rpctest.NewChain(t, "test")}
	backend.retired.SetStalled(true)
	for index, amount := range forgedAmounts {
		backend.retired.Order(backend.retired.SignTransfer(0, uint64(index), amount))
	}
	backend.retired.SetStalled(false)
	backend.Order(backend.SignTransfer(0, 0, honestAmount))
	backend.KeepState()
	time.Sleep(time.Second)
	for range 3 {
		backend.AdvanceTime(0)
	}
	replaceAllKeys(t, backend.Chain, "second")
	time.Sleep(afterTrustPeriod)
	backend.AdvanceTime(0)
	client, _ := startClient(t, backend.Chain, Config{}, nil)
	_, err := client.NewWallet(rpctest.DeriveKey("account", 0).ToEd25519()).Send(t.Context(), getTestAddress(1), laterAmount, SubmitOptions{})
	expectNoError(t, err)
	return leakedKeysBackend{branchBackend: backend}
}

// amountReader returns the amount of the transfer in block 1.
type amountReader func(context.Context, *Client, leakedKeysBackend) (uint64, error)

var amountReaders = map[string]amountReader{
	"history": func(ctx context.Context, client *Client, _ leakedKeysBackend) (uint64, error) {
		entries, err := collectHistory(ctx, client, HistoryRange{Address: getTestAddress(1)})
		if err != nil {
			return 0, err
		}
		return entries[0].Transfer.Amount, nil
	},
	"past balance": func(ctx context.Context, client *Client, backend leakedKeysBackend) (uint64, error) {
		block, _ := backend.ReadBlockHeader(ctx, 1, 1) // The block exists.
		balance, err := client.ProveBalance(ctx, getTestAddress(1), block.Commit.Time.ToTime())
		if err != nil {
			return 0, err
		}
		return balance.Balance - rpctest.InitialBalance, nil
	},
	"blocks": func(ctx context.Context, client *Client, _ leakedKeysBackend) (uint64, error) {
		blocks, err := collectBlocks(ctx, client, BlockRange{To: 1, WithTransfers: true})
		if err != nil {
			return 0, err
		}
		return blocks[0].Entries[0].Transfer.Amount, nil
	},
	"receipt": func(ctx context.Context, client *Client, backend leakedKeysBackend) (uint64, error) {
		var errs error
		for _, signed := range []Transfer{signTransfer(backend.retired, 0, 0, forgedAmount), signTransfer(backend.Chain, 0, 0, honestAmount)} {
			_, _, err := client.GetProof(ctx, signed.ComputeID(backend.Network.ChainID), 0)
			if errs = errors.Join(errs, err); err == nil {
				return signed.Amount, nil
			}
		}
		return 0, errs
	},
}

func TestCommitNearTheTrustedHeightNeedsNoHonestArchive(t *testing.T) {
	runCases(t, amountReaders, func(t *testing.T, read amountReader) {
		backend := newLeakedKeysBackend(t, forgedAmount)
		client, _ := startClient(t, backend.Chain, Config{}, backend)
		if amount, err := read(t.Context(), client, backend); !errors.Is(err, ErrInvalid) || backend.forgedCount.Load() == 0 {
			t.Errorf("the amount is %d with error %v after %d forged responses, expected ErrInvalid", amount, err, backend.forgedCount.Load())
		}
		client, _ = startClient(t, backend.Chain, Config{}, nil)
		if amount, err := read(t.Context(), client, backend); amount != honestAmount {
			t.Errorf("an honest archive gives the amount %d with error %v", amount, err)
		}
	})
}

// slowCertificateBackend responds after the hostile archives.
type slowCertificateBackend struct{ distantArchiveBackend }

func (b slowCertificateBackend) WaitForCommitChain(ctx context.Context, height Height, threshold Percent, _ bool) (*api.CommitChain, error) {
	time.Sleep(defaultStragglerTimeout / 2)
	return b.Chain.WaitForCommitChain(ctx, height, threshold, false)
}

func TestOneHonestArchiveDisprovesADistantCommit(t *testing.T) {
	runCases(t, amountReaders, func(t *testing.T, read amountReader) {
		backend := newLeakedKeysBackend(t, forgedAmount)
		backends := append(slices.Repeat([]api.Backend{backend}, 5), slowCertificateBackend{distantArchiveBackend{backend.Chain}})
		client, _ := startClient(t, backend.Chain, Config{}, backends...)
		client.ancestry.linkDistance = 0
		findNode(client, 5).pauseRequests(lateAvoidance) // The honest archive is called last.
		if amount, err := read(t.Context(), client, backend); amount != honestAmount || backend.forgedCount.Load() == 0 {
			t.Errorf("the amount is %d with error %v after %d forged responses, expected %d", amount, err, backend.forgedCount.Load(), honestAmount)
		}
	})
}

// A forged state or a forged entry of the retired epoch fills the count, so that the later payment seems not to exist.
func TestRangeAfterTheTrustedHeightNeedsNoHonestArchive(t *testing.T) {
	runCases(t, map[string]bool{"forged state": false, "forged entries": true}, func(t *testing.T, forgesEntries bool) {
		backend := newLeakedKeysBackend(t, honestAmount+laterAmount-1, 1)
		var hostile api.Backend = backend
		if backend.omitsLaterEntries = forgesEntries; forgesEntries {
			hostile = activationBackend{backend}
		}
		since, height := time.Now(), backend.GetFinalHeight(1)
		for _, archive := range []api.Backend{hostile, nil} {
			client, _ := startClient(t, backend.Chain, Config{}, archive)
			client.ancestry.linkDistance = 0
			entries, historyErr := collectHistory(t.Context(), client, HistoryRange{Address: getTestAddress(1), From: height})
			client, _ = startClient(t, backend.Chain, Config{}, archive)
			client.ancestry.linkDistance = 0
			_, statementErr := client.ProveStatement(t.Context(), getTestAddress(1), since, time.Time{})
			if archive != nil {
				expectInvalid(t, "the history", historyErr)
				expectInvalid(t, "the statement", statementErr)
			} else if expectNoError(t, errors.Join(historyErr, statementErr)); len(entries) != 1 {
				t.Errorf("the history of an honest archive is %+v, expected the later payment", entries)
			}
		}
	})
}

// activationBackend gives the true activation state as the earlier one.
type activationBackend struct{ leakedKeysBackend }

func (b activationBackend) ProveEnclosingStates(ctx context.Context, address Address, _ Height) (earlier, later api.AccountProof, _ error) {
	earlier, _, earlierErr := b.Chain.ProveEnclosingStates(ctx, address, 0)
	later, laterErr := b.ProveAccount(ctx, address)
	return earlier, later, errors.Join(earlierErr, laterErr)
}

// oldActivationBackend proves the activation state with the forged commit.
type oldActivationBackend struct{ leakedKeysBackend }

func (b oldActivationBackend) ProveEnclosingStates(ctx context.Context, address Address, height Height) (earlier, later api.AccountProof, _ error) {
	return b.retired.ProveEnclosingStates(ctx, address, height)
}

func TestRetiredKeysProveNoActivationNonce(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		backend := newLeakedKeysBackend(t, forgedAmount)
		for _, node := range []api.Backend{oldActivationBackend{backend}, nil} {
			client, _ := startClient(t, backend.Chain, Config{}, node)
			client.ancestry.linkDistance = 0
			if _, err := client.GetActivationNonce(t.Context(), getTestAddress(0)); (err == nil) != (node == nil) || backend.forgedCount.Load() == 0 {
				t.Errorf("the error of %T is %v after %d forged responses", node, err, backend.forgedCount.Load())
			}
		}
	})
}

// heightRangeBackend has the blocks from firstHeight on, except those between lastHeight and nextHeight.
type heightRangeBackend struct {
	*rpctest.Chain
	firstHeight, lastHeight, nextHeight Height
	headerCount, chainCount             atomic.Int64
}

func (b *heightRangeBackend) checkHeight(height Height) error {
	if height < b.firstHeight {
		return &api.PrunedError{EarliestHeight: b.firstHeight}
	} else if b.lastHeight < height && height < b.nextHeight {
		return &api.PrunedError{EarliestHeight: b.nextHeight}
	}
	return nil
}

func (b *heightRangeBackend) ReadBlockHeader(ctx context.Context, height Height, threshold Percent) (*api.Block, error) {
	if err := b.checkHeight(height); err != nil {
		return nil, err
	}
	b.headerCount.Add(1)
	return b.Chain.ReadBlockHeader(ctx, height, threshold)
}

func (b *heightRangeBackend) WaitForCommitChain(ctx context.Context, height Height, threshold Percent, _ bool) (*api.CommitChain, error) {
	b.chainCount.Add(1)
	if err := b.checkHeight(height); err != nil {
		return nil, err
	}
	return b.Chain.WaitForCommitChain(ctx, height, threshold, false)
}

func buildRetiredChain(t *testing.T, blockCount, replacedCount int) *rpctest.Chain {
	ledger := rpctest.NewChain(t, "test")
	for range blockCount {
		ledger.AdvanceTime(0)
	}
	for index := range replacedCount {
		ledger.ReplaceKey(t, index, "second")
	}
	time.Sleep(afterTrustPeriod)
	ledger.AdvanceTime(0)
	return ledger
}

func TestLinkSpansArchivesOfHeightRanges(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		const blockCount, boundary = anchorInterval + 100, 333
		ledger := buildRetiredChain(t, blockCount, rpctest.ValidatorCount)
		lower, upper := &heightRangeBackend{Chain: ledger, lastHeight: boundary, nextHeight: blockCount}, &heightRangeBackend{Chain: ledger, firstHeight: boundary + 1}
		client, _ := startClient(t, ledger, Config{}, lower, upper)
		_, err := client.proveCommit(t.Context(), 1, DefaultThreshold, nil)
		expectNoError(t, err)
		headerCount := lower.headerCount.Load() + upper.headerCount.Load()
		_, err = client.proveCommit(t.Context(), 500, DefaultThreshold, nil)
		if expectNoError(t, err); headerCount < blockCount-1 || lower.headerCount.Load()+upper.headerCount.Load() != headerCount {
			t.Errorf("the links took %d and %d headers, expected the whole chain once", headerCount, lower.headerCount.Load()+upper.headerCount.Load()-headerCount)
		}
	})
}

func TestOnlyOverAThirdOfRetiredWeightNeedsALink(t *testing.T) {
	runCases(t, map[string]int{"a quarter": 1, "half": 2}, func(t *testing.T, replacedCount int) {
		archive := &heightRangeBackend{Chain: buildRetiredChain(t, 10, replacedCount)}
		client, _ := startClient(t, archive.Chain, Config{}, archive)
		_, err := client.proveCommit(t.Context(), 1, DefaultThreshold, nil)
		if expectNoError(t, err); (archive.headerCount.Load() > 0) != (replacedCount > 1) {
			t.Errorf("the client has read %d headers", archive.headerCount.Load())
		}
	})
}

// silentCertificateBackend never responds to GetCommitChain.
type silentCertificateBackend struct{ *rpctest.Chain }

func (silentCertificateBackend) WaitForCommitChain(ctx context.Context, _ Height, _ Percent, _ bool) (*api.CommitChain, error) {
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestComparisonSkipsPrunedAndSilentNodes(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		const blockCount = 100
		ledger := buildRetiredChain(t, blockCount, rpctest.ValidatorCount)
		archive, validator := &heightRangeBackend{Chain: ledger}, &heightRangeBackend{Chain: ledger, firstHeight: blockCount}
		client, _ := startClient(t, ledger, Config{}, archive, validator, silentCertificateBackend{ledger})
		client.ancestry.linkDistance = 0
		startTime := time.Now()
		for height := Height(1); height < blockCount/2; height++ {
			_, err := client.fetchCommit(t.Context(), findNode(client, 0), height, DefaultThreshold)
			expectNoError(t, err)
		}
		if elapsed := time.Since(startTime); elapsed > 2*comparisonTimeout || validator.chainCount.Load() != 1 || archive.headerCount.Load() != 0 {
			t.Errorf("the proofs took %s, %d calls of the validator and %d headers, expected one timeout, one call and no header",
				elapsed, validator.chainCount.Load(), archive.headerCount.Load())
		}
	})
}

func TestKnownIssueDistantCommitOfRetiredKeysNeedsAnHonestArchive(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		backend := newLeakedKeysBackend(t, forgedAmount)
		client, _ := startClient(t, backend.Chain, Config{}, backend)
		client.ancestry.linkDistance = 0
		testutil.ExpectFailure(t, "no listed archive contradicts the leaked keys of a retired quorum", func() error {
			if amount, _ := amountReaders["history"](t.Context(), client, backend); amount == forgedAmount {
				return fmt.Errorf("the history has the amount %d, expected %d or an error", amount, honestAmount)
			}
			return nil
		})
	})
}

func TestKnownIssueOldExpiryNeedsEveryLaterHeader(t *testing.T) {
	expectFailureInVirtualTime(t, "no commit covers its distant ancestors except through all commits between them", func(t *testing.T) error {
		const blockCount = 20
		ledger := rpctest.NewChain(t, "test")
		expired := signTransfer(ledger, 0, 0, 1)
		time.Sleep(2 * testWindow)
		for range blockCount {
			ledger.AdvanceTime(0)
		}
		replaceAllKeys(t, ledger, "second")
		time.Sleep(afterTrustPeriod)
		ledger.AdvanceTime(0)
		submitExpired := func(backend *heightRangeBackend) Result {
			client, _ := startClient(t, ledger, Config{}, backend)
			client.ancestry.linkDistance = 0
			return client.Submit(t.Context(), expired, SubmitOptions{Timeout: time.Second})
		}
		expectResult(t, submitExpired(&heightRangeBackend{Chain: ledger}), StatusExpired, "")
		if result := submitExpired(&heightRangeBackend{Chain: ledger, lastHeight: blockCount / 2, nextHeight: blockCount/2 + 2}); result.Status != StatusExpired {
			return fmt.Errorf("without the header at height %d, the transfer is %s, expected expired", blockCount/2+1, result.Status)
		}
		return nil
	})
}

// lateTransitionsBackend gives its transitions only after the straggler timeout.
type lateTransitionsBackend struct{ *rpctest.Chain }

func (b lateTransitionsBackend) GetHistory() *membership.History {
	time.Sleep(2 * defaultStragglerTimeout)
	return b.Chain.GetHistory()
}

func TestExpiredGenesisTrustsNoSingleOneOfSeveralNodes(t *testing.T) {
	runCases(t, map[string]bool{"slow honest node": false, "stopped honest node": true}, func(t *testing.T, isStopped bool) {
		retired, honest := rpctest.NewChain(t, "test"), buildRetiredChain(t, 1, rpctest.ValidatorCount)
		// The retired keys continue epoch 0 with current times.
		for range 2 * honest.GetFinalHeight(1) {
			retired.AdvanceTime(0)
		}
		client, servers := startClient(t, honest, Config{}, retired, lateTransitionsBackend{honest})
		if isStopped {
			servers[1].Stop()
		}
		_, err := client.fetchCommit(t.Context(), findNode(client, 0), retired.GetFinalHeight(1), DefaultThreshold)
		if expected := map[bool]error{false: ErrInvalid, true: ErrAnchorExpired}[isStopped]; !errors.Is(err, expected) {
			t.Errorf("the forged commit gives the error %v, expected %v", err, expected)
		}
	})
}

// silentTransitionsBackend gives no fresh state, certificate or transition within DefaultTimeout.
type silentTransitionsBackend struct{ waitingBackend }

func (b silentTransitionsBackend) GetHistory() *membership.History {
	time.Sleep(2 * DefaultTimeout)
	return b.Chain.GetHistory()
}

func (b silentTransitionsBackend) WaitForCommitChain(ctx context.Context, height Height, threshold Percent, _ bool) (*api.CommitChain, error) {
	return silentCertificateBackend(b.waitingBackend).WaitForCommitChain(ctx, height, threshold, false)
}

func TestReadNamesTheMissingSecondNode(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		ledger := buildRetiredChain(t, 1, 0)
		client, _ := startClient(t, ledger, Config{}, nil, silentTransitionsBackend{waitingBackend{ledger}})
		ctx, cancel := context.WithTimeout(t.Context(), DefaultTimeout)
		defer cancel()
		if _, err := client.GetAccount(ctx, getTestAddress(0)); !errors.Is(err, ErrAnchorExpired) {
			t.Errorf("the error is %v, expected ErrAnchorExpired", err)
		}
	})
}
