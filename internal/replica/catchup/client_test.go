package catchup

import (
	"errors"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/storage"
	"github.com/bulrush-network/bulrush/internal/storage/blockstore"
	"github.com/bulrush-network/bulrush/internal/storage/blockstore/blockstoretest"
	"github.com/bulrush-network/bulrush/internal/testing/memfs"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

func TestMethodDependsOnTheDistanceAndOnWhatPeersRetain(t *testing.T) {
	blocks := blockstoretest.NewChain(t, 4, 2505, 1)
	complete, pruned := openNode(t, blockstoretest.Node{Chain: blocks}, 2505), openNode(t, blockstoretest.Node{Chain: blocks, DiskCap: 1}, 2505)
	for name, testCase := range map[string]struct {
		source           *blockstoretest.Node
		height           chain.Height
		isArchive        bool
		restoresSnapshot bool
	}{
		"current":                  {complete, 2505, false, false},
		"near":                     {complete, 2460, false, false},
		"near, blocks pruned":      {pruned, 2460, false, true},
		"empty disk":               {complete, 0, false, true},
		"empty disk, archive node": {complete, 0, true, false},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, openNode(t, blockstoretest.Node{Chain: blocks, Archive: testCase.isArchive}, testCase.height), testCase.source, 1)
			f.requireCaughtUp(3 * time.Second)
			if restored := f.requestCounts[queryChunk] != 0; restored != testCase.restoresSnapshot || f.node.GetHeight() != 2505 {
				t.Fatalf("height is %d after requests %v, expected 2505 and snapshot %t", f.node.GetHeight(), f.requestCounts, testCase.restoresSnapshot)
			}
		})
	}
}

// corruptions each make one kind of response invalid, and report whether they applied.
var corruptions = map[string]func(sent *response) bool{
	"certificate signature": func(sent *response) bool {
		if sent.certificate != nil && len(sent.commits)+len(sent.records) != 0 {
			sent.certificate.Headers[0].Signature[20]++
		}
		return sent.certificate != nil && len(sent.commits)+len(sent.records) != 0
	},
	"commit in the chain": corruptElement(func(a *response) []chain.Commit { return a.commits }, func(commit *chain.Commit) { commit.OutcomeCount++ }),
	"chain without its first commit": func(sent *response) bool {
		hasCommits := len(sent.commits) > 1
		if hasCommits {
			sent.commits = sent.commits[1:]
		}
		return hasCommits
	},
	"manifest or chunk": corruptElement(func(a *response) []byte { return a.content }, func(value *byte) { *value++ }),
	"payload":           corruptRecord(func(record *blockstore.Record) { record.Payload[1]++ }),
	"block":             corruptRecord(func(record *blockstore.Record) { record.Block.Round++ }),
	"commit of a block": corruptRecord(func(record *blockstore.Record) { record.Commit.OutcomeCount++ }),
	"outcomes":          corruptRecord(func(record *blockstore.Record) { record.Outcomes = make([]byte, 100_000) }),
	"padding beside blocks": func(sent *response) bool {
		isPadded := sent.query == queryBlocks && len(sent.records) != 0
		if isPadded {
			sent.commits = make([]chain.Commit, 1000)
		}
		return isPadded
	},
	"checkpoint of a future era": func(sent *response) bool {
		sent.checkpoint = &chain.Checkpoint{Block: &chain.Block{Era: 1 << 40, Height: 1 << 50}, Certificate: new(chain.Certificate)}
		return true
	},
	"certificate of a future snapshot": func(sent *response) bool {
		if sent.query != queryBackfill {
			*sent = response{request: sent.request, certificate: &chain.Certificate{Commit: chain.Commit{SnapshotHeight: 1 << 50}}}
		}
		return sent.query != queryBackfill
	},
}

func corruptElement[Element any](getElements func(*response) []Element, modify func(*Element)) func(*response) bool {
	return func(sent *response) bool {
		elements := getElements(sent)
		if len(elements) != 0 {
			modify(&elements[len(elements)/2])
		}
		return len(elements) != 0
	}
}

func corruptRecord(modify func(*blockstore.Record)) func(*response) bool {
	return corruptElement(func(a *response) []*blockstore.Record { return a.records }, func(record **blockstore.Record) { modify(*record) })
}

// runEveryMethod catches up by blocks, by snapshot, and by snapshot with archive backfill, with several seeds.
func runEveryMethod(t *testing.T, source *blockstoretest.Node, timeout time.Duration, hostile behavior, checkRun func(*fixture)) {
	for seed := range uint64(24) {
		node := openNode(t, blockstoretest.Node{Chain: source.Chain}, []chain.Height{70, 0, 0}[seed%3])
		f := newFixture(t, node, source, seed)
		f.setHostileThird(hostile)
		if f.requireCaughtUp(timeout); seed%3 == 2 {
			node.Archive = true
			testutil.RequireNoError(t, node.Open())
			f.startClient(seed, false, nil)
			f.requireCaughtUp(timeout)
		}
		checkRun(f)
	}
}

func TestPeersThatLieArePenalizedAndCatchUpFinishes(t *testing.T) {
	source := openNode(t, blockstoretest.Node{Chain: blockstoretest.NewChain(t, 7, 125, 10)}, 125)
	for name, corrupt := range corruptions {
		t.Run(name, func(t *testing.T) {
			corruptedCount, penalizedCount := 0, 0
			runEveryMethod(t, source, 5*time.Second, func(_ request, sent *response) time.Duration {
				if corrupt(sent) {
					corruptedCount++
				}
				return 0
			}, func(f *fixture) { penalizedCount += len(f.penalized) })
			if corruptedCount == 0 || penalizedCount == 0 {
				t.Fatalf("%d responses were corrupted and %d peers penalized", corruptedCount, penalizedCount)
			}
		})
	}
}

func TestPeersThatWithholdDataDoNotPreventCatchUp(t *testing.T) {
	source := openNode(t, blockstoretest.Node{Chain: blockstoretest.NewChain(t, 7, 125, 10)}, 125)
	respondEmpty := func(earliest, last chain.Height) behavior {
		return func(_ request, sent *response) time.Duration {
			*sent = response{request: sent.request, earliest: earliest, last: last}
			return 0
		}
	}
	for name, withhold := range map[string]behavior{
		"stall":                      func(request, *response) time.Duration { return noDeadline },
		"respond after the timeout":  func(request, *response) time.Duration { return 1500 * time.Millisecond },
		"respond to another request": func(_ request, sent *response) time.Duration { sent.height += 1 << 40; return 0 },
		"claim to hold nothing":      respondEmpty(1, 0),
		"claim to have pruned all":   respondEmpty(math.MaxUint64, math.MaxUint64),
		"claim an unserved height":   respondEmpty(1, 1<<50),
	} {
		t.Run(name, func(t *testing.T) {
			withheldCount := 0
			runEveryMethod(t, source, 10*time.Second, func(requested request, sent *response) time.Duration {
				withheldCount++
				return withhold(requested, sent)
			}, func(f *fixture) {
				if progress := f.client.GetProgress(); progress.TargetHeight > 125 {
					t.Fatalf("target height is %d, which no certificate proves", progress.TargetHeight)
				}
			})
			if withheldCount == 0 {
				t.Fatal("no hostile peer got a request")
			}
		})
	}
}

// newBulkFixture returns an archive node that must fetch 40 MB of blocks from 30 peers.
func newBulkFixture(t *testing.T, source *blockstoretest.Node, seed uint64) *fixture {
	return newFixture(t, openNode(t, blockstoretest.Node{Chain: source.Chain, Archive: true}, 0), source, seed)
}

func TestBulkTransfer(t *testing.T) {
	source := openNode(t, blockstoretest.Node{Chain: blockstoretest.NewChain(t, 31, 400, 100_000)}, 400)
	// A third of the peers send one valid block per response, just before the client's timeout.
	t.Run("peers that respond with one block", func(t *testing.T) {
		for seed := range uint64(3) {
			f, truncatedCount := newBulkFixture(t, source, seed), 0
			f.setHostileThird(func(_ request, sent *response) time.Duration {
				sent.records, truncatedCount = sent.records[:min(1, len(sent.records))], truncatedCount+1
				return f.client.selectRequester(sent.request).GetTimeout() - roundTrip - time.Millisecond
			})
			f.requireCaughtUp(15 * time.Second)
			if t.Logf("%d truncated responses, finished after %v", truncatedCount, f.now); truncatedCount == 0 {
				t.Fatal("no hostile peer got a request")
			}
		}
	})
	// The link needs 40 s for the blocks, and 6 s for the responses that are requested at once.
	t.Run("slow link", func(t *testing.T) {
		f := newBulkFixture(t, source, 1)
		f.bytesPerSecond = 1_000_000
		f.requireCaughtUp(80 * time.Second)
		t.Logf("received %d bytes in %v", f.receivedBytes, f.now)
	})
	t.Run("bounded buffer behind a missing block", func(t *testing.T) {
		f := newBulkFixture(t, source, 1)
		for peer := range f.behaviors {
			f.behaviors[peer] = func(requested request, _ *response) time.Duration {
				if requested.query == queryBlocks && requested.height == 1 {
					return noDeadline
				}
				return 0
			}
		}
		testutil.RequireNoError(t, f.runUntil(time.Minute, func() bool { return f.now > 10*time.Second }))
		if f.node.GetHeight() != 0 || f.receivedBytes < maxBufferedBytes/2 || f.receivedBytes > maxBufferedBytes+maxWindowBytes {
			t.Fatalf("received %d bytes at height %d, expected about %d at height 0", f.receivedBytes, f.node.GetHeight(), maxBufferedBytes)
		}
	})
}

func TestCatchUpResumesAfterACrashAtEveryOperation(t *testing.T) {
	blocks := blockstoretest.NewChain(t, 4, 125, 200)
	source := openNode(t, blockstoretest.Node{Chain: blocks}, 125)
	for _, height := range []chain.Height{0, 70} {
		for crashPoint, isComplete := 1, false; !isComplete; crashPoint++ {
			f := newFixture(t, openNode(t, blockstoretest.Node{Chain: blocks, DiskCap: 24 << 10}, height), source, uint64(crashPoint))
			f.node.FS.CrashAt(crashPoint)
			err := f.runUntil(5*time.Second, f.isFinished)
			if isComplete = f.node.FS.HasPendingFault(); isComplete == errors.Is(err, memfs.ErrCrashed) || (isComplete && crashPoint < 20) {
				t.Fatalf("crash point %d: error is %v, and the fault is pending: %t", crashPoint, err, isComplete)
			}
			f.node.FS.Crash()
			testutil.RequireNoError(t, f.node.Open())
			f.startClient(0, false, nil)
			f.requireCaughtUp(5 * time.Second)
		}
	}
}

func TestSnapshotThatPeersReplaceIsAbandonedForALaterOne(t *testing.T) {
	blocks := blockstoretest.NewChain(t, 4, 205, 1)
	source := openNode(t, blockstoretest.Node{Chain: blocks, DiskCap: 1}, 150)
	f := newFixture(t, openNode(t, blockstoretest.Node{Chain: blocks}, 0), source, 1)
	testutil.RequireNoError(t, f.runUntil(time.Second, func() bool { return f.client.GetProgress().RestoredChunkCount > 0 }))
	testutil.RequireNoError(t, source.AppendUntil(205))
	if f.requireCaughtUp(5 * time.Second); f.node.Store.GetEarliestHeight() != 193 {
		t.Fatalf("earliest height is %d, expected the block after the snapshot at 192", f.node.Store.GetEarliestHeight())
	}
}

func TestArchiveRestoresASnapshotAndBackfillsOnceAPeerHoldsTheBlocks(t *testing.T) {
	blocks := blockstoretest.NewChain(t, 4, 205, 20_000)
	pruned := openNode(t, blockstoretest.Node{Chain: blocks, DiskCap: 1}, 205)
	f := newFixture(t, openNode(t, blockstoretest.Node{Chain: blocks, Archive: true}, 25), pruned, 1)
	testutil.RequireNoError(t, f.runUntil(time.Minute, func() bool { return f.now > 30*time.Second }))
	if first, last := f.node.Store.GetGap(); first != 26 || last != pruned.Store.GetEarliestHeight()-1 || f.client.IsActive() {
		t.Fatalf("gap is %d to %d, expected it to reach from 26 to the peers' earliest block", first, last)
	}
	f.sources[2] = openNode(t, blockstoretest.Node{Chain: blocks, Archive: true}, 205)
	f.requireCaughtUp(time.Minute)
	if certificate, err := f.node.Store.FindCertificate(100, 1); err != nil || certificate.Commit.Height > 150 {
		t.Fatalf("no certificate was backfilled near height 100: error %v", err)
	}
}

func TestClientWaitsForPeersToReconnect(t *testing.T) {
	source := openNode(t, blockstoretest.Node{Chain: blockstoretest.NewChain(t, 4, 45, 1)}, 45)
	f := newFixture(t, openNode(t, blockstoretest.Node{Chain: source.Chain}, 0), source, 1)
	testutil.RequireNoError(t, f.runUntil(time.Second, func() bool { return f.requestCounts[queryBlocks] > 0 }))
	clear(f.sources)
	f.deliveries = nil
	testutil.RequireNoError(t, f.runUntil(time.Minute, func() bool { return f.now > 30*time.Second }))
	f.sources[3] = source
	f.client.HandleConnected(3)
	f.requireCaughtUp(time.Second)
}

func TestCertifiedChainThatConflictsWithTheStoreIsFatal(t *testing.T) {
	source := openNode(t, blockstoretest.Node{Chain: blockstoretest.NewChain(t, 4, 25, 1)}, 25)
	f := newFixture(t, openNode(t, blockstoretest.Node{Chain: blockstoretest.NewChain(t, 4, 5, 2)}, 5), source, 1)
	if err := f.runUntil(time.Second, f.isFinished); err == nil || !strings.Contains(err.Error(), "a quorum certified") || f.node.GetHeight() != 5 {
		t.Fatalf("error is %v at height %d, expected a conflict at height 5", err, f.node.GetHeight())
	}
}

func TestBlockThatExecutesToAnotherCommitIsFatalUntilTheLedgerIsRemoved(t *testing.T) {
	source := openNode(t, blockstoretest.Node{Chain: blockstoretest.NewChain(t, 4, 25, 1)}, 25)
	node := openNode(t, blockstoretest.Node{Chain: source.Chain}, 17)
	node.FaultyHeight = 18
	f := newFixture(t, node, source, 1)
	err := f.runUntil(time.Second, f.isFinished)
	for _, expected := range []string{"at height 18, but this node computed", blockstore.LedgerRepair} {
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Fatalf("error is %v, expected it to contain %q", err, expected)
		}
	}
	if height := node.Store.GetLatestCertificate().Commit.Height; height != 17 || len(f.penalized) != 0 {
		t.Fatalf("certified height is %d with %d penalized peers, expected 17 and none", height, len(f.penalized))
	}
	node.FaultyHeight = 0
	testutil.RequireNoError(t, errors.Join(storage.RemoveFiles(node.FS, "state"), node.Open()))
	newFixture(t, node, source, 1).requireCaughtUp(time.Second)
}

func TestFollowerIsCurrentOnlyNearMostPeers(t *testing.T) {
	blocks := blockstoretest.NewChain(t, 7, 305, 1)
	source, stale := openNode(t, blockstoretest.Node{Chain: blocks}, 200), openNode(t, blockstoretest.Node{Chain: blocks}, 5)
	for seed := range uint64(10) {
		f := newFixture(t, openNode(t, blockstoretest.Node{Chain: blocks}, 5), source, seed)
		f.sources[1], f.sources[2] = stale, stale
		f.behaviors[3] = func(_ request, sent *response) time.Duration { sent.last = 1 << 50; return 0 }
		f.startClient(seed, true, nil)
		testutil.RequireNoError(t, f.runUntil(5*time.Second, func() bool { return f.client.GetProgress().IsCurrent }))
		if f.node.GetHeight() < source.GetHeight() {
			t.Fatalf("follower is current at height %d of %d", f.node.GetHeight(), source.GetHeight())
		}
		testutil.RequireNoError(t, source.AppendUntil(source.GetHeight()+10))
		testutil.RequireNoError(t, f.runUntil(5*time.Second, func() bool { return f.node.GetHeight() == source.GetHeight() }))
		f.node.RequireConsistent(t)
	}
}

// Validators that lost their disks together with the follower agree with it, but their heights do not rise.
func TestFollowerIsNotCurrentWithOnlyStalePeers(t *testing.T) {
	blocks := blockstoretest.NewChain(t, 10, 40, 1)
	for _, height := range []chain.Height{0, 5} {
		stale := openNode(t, blockstoretest.Node{Chain: blocks}, height)
		f := newFixture(t, openNode(t, blockstoretest.Node{Chain: blocks}, 0), stale, 1)
		clear(f.sources[3:])
		f.startClient(1, true, nil)
		isCurrent := func() bool { return f.client.GetProgress().IsCurrent }
		testutil.RequireNoError(t, f.runUntil(time.Minute, func() bool { return isCurrent() || f.now > 30*time.Second }))
		if isCurrent() {
			t.Fatalf("follower is current at height %d with 3 of 10 validators whose heights do not rise", f.node.GetHeight())
		}
		testutil.RequireNoError(t, stale.AppendUntil(height+10))
		testutil.RequireNoError(t, f.runUntil(2*time.Second, isCurrent))
	}
}

// An observer connects to few validators at a time, so it must add up their claims while no block becomes final.
func TestFollowerOfAStalledChainIsCurrentAfterAThirdOfTheWeightAgrees(t *testing.T) {
	blocks := blockstoretest.NewChain(t, 10, 5, 1)
	source := openNode(t, blockstoretest.Node{Chain: blocks}, 5)
	f := newFixture(t, openNode(t, blockstoretest.Node{Chain: blocks}, 5), source, 1)
	f.startClient(1, true, nil)
	for peerCount := 1; peerCount <= 4; peerCount++ {
		clear(f.sources)
		f.sources[peerCount] = source
		end := f.now + 3*time.Second
		testutil.RequireNoError(t, f.runUntil(time.Minute, func() bool { return f.client.GetProgress().IsCurrent || f.now > end }))
		if isCurrent, expected := f.client.GetProgress().IsCurrent, peerCount == 4; isCurrent != expected {
			t.Fatalf("IsCurrent is %t after the claims of %d of 10 validators, expected %t", isCurrent, peerCount, expected)
		}
	}
}

// The other peers hold only the first blocks and respond at once, which keeps the median latency low.
func TestOneSlowPeerWithTheDataIsEnough(t *testing.T) {
	blocks := blockstoretest.NewChain(t, 31, 125, 10)
	stale := openNode(t, blockstoretest.Node{Chain: blocks}, 80)
	for name, diskCap := range map[string]int64{"all blocks": 0, "pruned": 1} {
		source := openNode(t, blockstoretest.Node{Chain: blocks, DiskCap: diskCap}, 125)
		for _, delay := range []time.Duration{500 * time.Millisecond, 1500 * time.Millisecond, 6 * time.Second} {
			t.Run(name+" "+delay.String(), func(t *testing.T) {
				var total time.Duration
				for seed := range uint64(8) {
					f := newFixture(t, openNode(t, blockstoretest.Node{Chain: blocks}, 70), stale, seed)
					f.client.Start(f.now, source.Store.GetLatestCheckpoint())
					f.sources[1], f.behaviors[1] = source, func(request, *response) time.Duration { return delay }
					f.requireCaughtUp(time.Minute + 60*delay)
					total += f.now
				}
				t.Logf("mean time %v", total/8)
			})
		}
	}
}

func TestRepeatedRefusalCountsAsOneFailure(t *testing.T) {
	const copyCount = 2 * maxArchiveBlockFailures
	source := openNode(t, blockstoretest.Node{Chain: blockstoretest.NewChain(t, 4, 125, 1)}, 125)
	refusalCount := 0
	for seed := range uint64(12) {
		f := newFixture(t, openNode(t, blockstoretest.Node{Chain: source.Chain, Archive: true}, 0), source, seed)
		f.behaviors[1] = func(requested request, sent *response) time.Duration {
			if requested.query == queryCommits {
				*sent = response{request: requested, certificate: source.Store.GetLatestCertificate()}
				f.deliveries = append(f.deliveries, slices.Repeat([]delivery{{f.now + roundTrip, 1, sent.encodeMessage()}}, copyCount)...)
				refusalCount++
			}
			return 0
		}
		if f.requireCaughtUp(5 * time.Second); f.requestCounts[queryManifest] != 0 {
			t.Fatalf("seed %d: the archive requested a snapshot, although honest peers hold every block", seed)
		}
	}
	if refusalCount == 0 {
		t.Fatal("the hostile peer was never polled")
	}
}
