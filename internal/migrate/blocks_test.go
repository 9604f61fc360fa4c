package migrate

import (
	"bytes"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/storage"
	"github.com/bulrush-network/bulrush/internal/storage/blockstore"
	"github.com/bulrush-network/bulrush/internal/storage/blockstore/blockstoretest"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

type blockFiles = map[string][]byte

// laterReleases imitate the releases that may have run after the second one.
var laterReleases = map[string]func(*testHome){
	"second release": func(*testHome) {},
	"third release":  func(h *testHome) { h.writeFile("blocks/version1-verified", nil) },
	"fourth release, which rewrote the segments": func(h *testHome) {
		h.addMarkers()
		for _, name := range []string{"version1-verified", "version1-anchored", "version1-reported", "version1-deferred-anchored"} {
			h.writeFile("blocks/"+name, []byte("ignored"))
		}
	},
}

func TestOnlyProvenBlocksAreServedAfterAnInterruptionAtAnyStep(t *testing.T) {
	f := newTestFrames(t)
	encode := blockstoretest.EncodeBlockFrames
	malformed := blockstoretest.EncodeFrame(1, 1, (&chain.Commit{Height: 1}).Append(nil))
	wrongOutcomes := *f.Records[4]
	wrongOutcomes.Outcomes = []byte{7, 7}
	damagedBlock7 := f.encodeBlocks(7, 7)
	damagedBlock7[len(damagedBlock7)-1] ^= 1
	for name, test := range map[string]struct {
		files blockFiles
		// expected maps the height of the ledger to the heights that are served.
		expected map[int]string
	}{
		"certificate in a later file": {
			blockFiles{formatSealedName(1, 3): f.encodeBlocks(1, 3), formatSealedName(4, 6): f.encodeBlocks(4, 6), formatActiveName(7): f.encodeCertificate(6)},
			map[int]string{0: "1 to 6", 2: "1 to 6", 6: "1 to 6"},
		},
		"no certificate": {
			blockFiles{formatSealedName(1, 4): f.encodeBlocks(1, 4), formatActiveName(5): f.encodeBlocks(5, 5)},
			map[int]string{0: "none", 9: "none"},
		},
		"successor of a certified block in the active segment": {
			blockFiles{formatSealedName(1, 4): f.encodeBlocks(1, 4), formatActiveName(5): f.encodeBlocks(5, 6), "certificate": f.encodeCertificate(5)},
			map[int]string{0: "1 to 6", 2: "1 to 6", 9: "1 to 6"},
		},
		"successor of an unsigned block in the active segment": {
			blockFiles{formatSealedName(1, 4): f.encodeCertifiedBlocks(1, 4), formatActiveName(5): encode(f.unsigned...), "certificate": f.encodeCertificate(5)},
			map[int]string{0: "1 to 4", 9: "1 to 4"},
		},
		"torn active segment that has forged frames": {
			blockFiles{formatActiveName(1): slices.Concat(f.encodeWithTail(), make([]byte, 30), encode(f.forged...))},
			map[int]string{0: "1 to 4", 9: "1 to 4"},
		},
		"active segment after a gap": {blockFiles{formatActiveName(3): slices.Concat(f.encodeCertifiedBlocks(3, 4), f.encodeBlocks(5, 6))}, map[int]string{0: "none", 9: "3 to 6"}},
		"real blocks before a gap":   {blockFiles{formatSealedName(1, 6): f.encodeWithTail(f.Records[5:7]...)}, map[int]string{0: "1 to 3", 9: "1 to 3"}},
		"forged blocks before a gap": {
			blockFiles{formatSealedName(1, 6): f.encodeWithTail(f.forged...), formatSealedName(10, 10): f.encodeCertifiedBlocks(10, 10)},
			map[int]string{0: "1 to 3", 9: "1 to 3, 10 to 10"},
		},
		"forged blocks before real ones": {
			blockFiles{formatSealedName(1, 6): f.encodeWithTail(f.forged...), formatSealedName(7, 9): f.encodeCertifiedBlocks(7, 9)},
			map[int]string{0: "1 to 3", 9: "1 to 3, 7 to 9"},
		},
		"forged block at a certified height": {
			blockFiles{formatSealedName(1, 5): f.encodeWithTail(f.forged[0]), "certificate": f.encodeCertificate(5)},
			map[int]string{0: "1 to 4", 9: "1 to 4"},
		},
		"unsigned block among malformed certificates": {
			blockFiles{formatSealedName(1, 6): slices.Concat(f.encodeBlocks(1, 4), malformed, encode(f.unsigned[0]), malformed, encode(f.unsigned[1])), "certificate": f.encodeCertificate(4)},
			map[int]string{0: "1 to 4", 9: "1 to 4"},
		},
		"unsigned block that a replay moved to the active segment": {
			blockFiles{formatSealedName(1, 4): f.encodeCertifiedBlocks(1, 4), formatActiveName(5): encode(f.unsigned[0])},
			map[int]string{0: "1 to 4", 9: "1 to 4"},
		},
		"forged successor of a forged unproven file": {
			blockFiles{formatSealedName(1, 4): f.encodeCertifiedBlocks(1, 4), "0000000000000005.unproven": encode(f.forged[0]), formatSealedName(6, 6): encode(f.forged[1])},
			map[int]string{0: "1 to 4", 9: "1 to 4"},
		},
		"forged block in an interrupted repair": {
			blockFiles{formatSealedName(1, 5) + ".damaged": f.encodeWithTail(f.forged[0])}, map[int]string{0: "1 to 3", 9: "1 to 3"},
		},
		"forged blocks under real ones": {
			blockFiles{formatSealedName(1, 7): f.encodeCertifiedBlocks(1, 7), formatSealedName(5, 6): encode(f.forged...), formatSealedName(4, 7): f.encodeBlocks(4, 7)},
			map[int]string{0: "1 to 7", 9: "1 to 7"},
		},
		"copy with wrong outcomes": {
			blockFiles{formatSealedName(1, 6): slices.Concat(f.encodeBlocks(1, 3), encode(&wrongOutcomes), f.encodeCertifiedBlocks(5, 6))},
			map[int]string{0: "1 to 6", 9: "1 to 3, 5 to 6"},
		},
		"import over forged blocks": {
			blockFiles{formatSealedName(1, 6): f.encodeWithTail(f.forged...), "import/" + formatActiveName(1): f.encodeCertifiedBlocks(1, 9)},
			map[int]string{0: "1 to 9", 9: "1 to 9"},
		},
		"proof through a damaged block of an import": {
			blockFiles{formatSealedName(1, 4): f.encodeWithTail(), "import/" + formatActiveName(1): slices.Concat(f.encodeBlocks(1, 6), damagedBlock7, f.encodeCertifiedBlocks(8, 9))},
			map[int]string{9: "1 to 6, 8 to 9"},
		},
		"proof through a damaged block of the next file": {
			blockFiles{formatSealedName(1, 6): f.encodeBlocks(1, 6), formatSealedName(7, 9) + ".1.unproven": slices.Concat(damagedBlock7, f.encodeCertifiedBlocks(8, 9))},
			map[int]string{9: "1 to 6, 8 to 9"},
		},
	} {
		for release, runRelease := range laterReleases {
			for ledgerHeight, expected := range test.expected {
				t.Run(fmt.Sprint(name, ", ", release, ", ledger height ", ledgerHeight), func(t *testing.T) {
					t.Parallel()
					forEachInterruption(t, func(seed int) *testHome {
						h := newTestHome(t, seed, f.Chain, test.files)
						runRelease(h)
						return h
					}, ledgerHeight, func(h *testHome) {
						h.requireHeights(h.startAtHeight(ledgerHeight), expected)
						if h.hasFile(indexPath) {
							t.Fatal("the index of an earlier release remains")
						}
						// A rebuild of the ledger must execute no forged block either.
						if commit := h.startAtHeight(0).GetLastCommit(); commit != f.Records[commit.Height].Commit {
							t.Fatalf("a rebuild has executed a forged block %d", commit.Height)
						}
					})
				})
			}
		}
	}
}

// A real block without a certificate and a forged one differ only in what later proves them.
func TestBlocksThatWereSetAsideReturnWithTheirProof(t *testing.T) {
	f := newTestFrames(t)
	for name, test := range map[string]struct {
		tail     []*blockstore.Record
		expected string
	}{"real": {f.Records[5:7], "1 to 9"}, "forged": {f.forged, "1 to 3, 7 to 9"}} {
		for release, runRelease := range laterReleases {
			t.Run(name+", "+release, func(t *testing.T) {
				forEachInterruption(t, func(seed int) *testHome {
					h := newTestHome(t, seed, f.Chain, blockFiles{formatSealedName(1, 6): f.encodeWithTail(test.tail...)})
					runRelease(h)
					return h
				}, 9, func(h *testHome) {
					// A rebuild of the ledger in between changes nothing.
					h.startAtHeight(0)
					store := h.startAtHeight(9)
					h.requireHeights(store, "1 to 3")
					if height, _ := store.FindAwaitedHeight(chain.HeightRange{First: 4, Last: 9}); height != 7 {
						t.Fatalf("the store awaits height %d, expected 7", height)
					}
					testutil.RequireNoError(t, store.Prepend(f.Records[7:10]))
					blockstoretest.MergeDueFiles(t, store)
					h.requireHeights(store, test.expected)
					if _, last := store.GetGap(); last != 0 {
						testutil.RequireNoError(t, store.Prepend(f.Records[5:7]))
					}
					if h.requireHeights(h.startAtHeight(9), "1 to 9"); blockstoretest.CountUnprovenFiles(t, h.FS) != 0 {
						t.Fatal("an unproven file remains")
					}
				})
			})
		}
	}
}

func TestHomeOfTheFirstReleaseKeepsItsBlocksWithoutACertificate(t *testing.T) {
	f := newTestFrames(t)
	sealed, active := formatSealedName(1, 4), formatActiveName(5)
	for name, test := range map[string]struct {
		files                blockFiles
		hasEmptyVerification bool
		ledgerHeight         int
		expected             string
	}{
		"one active block":                 {blockFiles{sealed: f.encodeBlocks(1, 4), active: f.encodeBlocks(5, 5)}, false, 0, "1 to 5"},
		"no active block":                  {blockFiles{sealed: f.encodeBlocks(1, 4), active: nil}, false, 4, "1 to 4"},
		"before a gap":                     {blockFiles{sealed: f.encodeBlocks(1, 4), formatActiveName(10): nil}, false, 9, "1 to 4"},
		"truncated":                        {blockFiles{sealed: f.encodeBlocks(1, 4)[:len(f.encodeBlocks(1, 3))+9], active: f.encodeBlocks(5, 5)}, false, 5, "1 to 3, 5 to 5"},
		"interrupted start of the second":  {blockFiles{sealed: f.encodeBlocks(1, 4), active: f.encodeBlocks(5, 5), "certificate": f.encodeCertificate(3)}, false, 0, "1 to 3"},
		"interrupted repair of the second": {blockFiles{sealed: f.encodeWithTail()}, false, 9, "1 to 3"},
		"interrupted start of the third":   {blockFiles{sealed: f.encodeWithTail()}, true, 9, "1 to 4"},
	} {
		t.Run(name, func(t *testing.T) {
			forEachInterruption(t, func(seed int) *testHome {
				h := newTestHome(t, seed, f.Chain, test.files)
				h.writeFile(firstReleaseLogName, nil)
				if test.hasEmptyVerification {
					h.writeFile("blocks/"+startedVerificationName, nil)
				}
				return h
			}, test.ledgerHeight, func(h *testHome) {
				store := h.startAtHeight(test.ledgerHeight)
				if h.requireHeights(store, test.expected); store.GetAnchoredHeight() != store.GetLastCommit().Height {
					t.Fatalf("anchored height is %d, expected the last one", store.GetAnchoredHeight())
				}
			})
		})
	}
}

func TestLedgerAtAnUnprovenBlockIsReportedOnlyWithItsCertificateOrSuccessor(t *testing.T) {
	f := newTestFrames(t)
	for name, prove := range map[string]func(*blockstoretest.Node) error{
		"certificate": func(node *blockstoretest.Node) error { return node.Store.SetCertificate(f.BuildCertificate(5)) },
		"successor":   func(node *blockstoretest.Node) error { return errors.Join(node.AppendUncertified(), node.Store.Sync()) },
	} {
		t.Run(name, func(t *testing.T) {
			forEachInterruption(t, func(seed int) *testHome {
				return newTestHome(t, seed, f.Chain, blockFiles{formatSealedName(1, 5): f.encodeWithTail(f.Records[5])})
			}, 5, func(h *testHome) {
				h.startAtHeight(5)
				node := &blockstoretest.Node{Chain: f.Chain, App: blockstoretest.ExecuteBlocks(t, f.Chain, 5)}
				var err error
				node.Store, err = h.tryStart(node.App)
				testutil.RequireNoError(t, err)
				// The ledger's commit must not make a peer's block 5 acceptable.
				if h.requireHeights(node.Store, "1 to 3"); node.Store.GetAnchoredHeight() != 3 || !errors.Is(node.Store.Prepend(f.Records[4:6]), blockstore.ErrNoGap) {
					t.Fatalf("anchored height is %d and the gaps are %s, expected 3 and none", node.Store.GetAnchoredHeight(), node.Store.ListGaps())
				}
				testutil.RequireNoError(t, prove(node))
				blockstoretest.MergeDueFiles(t, node.Store)
				for _, store := range []*blockstore.Store{node.Store, h.startAtHeight(5)} {
					if h.requireHeights(store, fmt.Sprint("1 to ", node.GetHeight())); store.GetAnchoredHeight() != node.GetHeight() {
						t.Fatalf("anchored height is %d, expected %d", store.GetAnchoredHeight(), node.GetHeight())
					}
				}
			})
		})
	}
}

func TestLedgerAtAForgedBlockIsNeverReported(t *testing.T) {
	f := newTestFrames(t)
	for _, fork := range [][]*blockstore.Record{f.forged[:1], f.unsigned[:1]} {
		forked := &blockstoretest.Chain{Network: f.Network, Records: slices.Concat(f.Records[:5], fork)}
		h := newTestHome(t, 1, f.Chain, blockFiles{formatSealedName(1, 5): f.encodeWithTail(fork...)})
		for _, fileState := range []string{"intact", "damaged"} {
			store, err := h.tryStart(blockstoretest.ExecuteBlocks(t, forked, 5))
			if testutil.RequireNoError(t, err); store.GetAnchoredHeight() != 3 {
				t.Fatalf("unproven-state is %s: anchored height is %d, expected 3", fileState, store.GetAnchoredHeight())
			}
			h.requireHeights(store, "1 to 3")
			h.writeFile("blocks/unproven-state", nil)
		}
		for _, lastImported := range []int{5, 9} {
			blockstoretest.WriteVersion1File(t, h.FS, f.Chain, "import/"+formatActiveName(1), f.encodeCertifiedBlocks(1, lastImported))
			for range 2 {
				_, err := h.tryStart(blockstoretest.ExecuteBlocks(t, forked, 5))
				testutil.CheckErrorContains(t, err, "block 5 that is not in the final chain", blockstore.LedgerRepair)
			}
		}
		h.requireHeights(h.startAtHeight(0), "1 to 9")
	}
}

func TestRestoreEndsTheDistrustOfTheLedger(t *testing.T) {
	f := newTestFrames(t)
	h := newTestHome(t, 1, f.Chain, blockFiles{formatSealedName(1, 5): f.encodeWithTail(f.forged[0])})
	store, err := h.tryStart(blockstoretest.ExecuteBlocks(t, &blockstoretest.Chain{Network: f.Network, Records: slices.Concat(f.Records[:5], f.forged)}, 5))
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, errors.Join(store.WithholdUnprovenTail(5), store.ContinueFrom(f.Records[9].Commit)))
	if h.requireHeights(store, "1 to 3"); store.GetAnchoredHeight() != 9 {
		t.Errorf("anchored height is %d, expected 9", store.GetAnchoredHeight())
	}
}

// The third release began this format, so its blocks need no proof and its indexes are valid.
func TestHomeWithOnlyMarkedSegmentsKeepsItsBlocksAndIndexes(t *testing.T) {
	f := newTestFrames(t)
	for _, hasReplacedHeights := range []bool{false, true} {
		forEachInterruption(t, func(seed int) *testHome {
			h := newTestHome(t, seed, f.Chain, blockFiles{formatSealedName(1, 4): f.encodeWithTail()})
			if h.addMarkers(); hasReplacedHeights {
				h.writeFile("blocks/"+replacedHeightsName, nil)
			}
			return h
		}, 9, func(h *testHome) {
			if h.requireHeights(h.startAtHeight(9), "1 to 4"); h.hasFile(indexPath) == hasReplacedHeights {
				t.Fatalf("with hasReplacedHeights %t, the index exists: %t", hasReplacedHeights, h.hasFile(indexPath))
			}
		})
	}
}

func TestIndexesOfAHomeWithoutBlocksAreRemovedOnce(t *testing.T) {
	f := newTestFrames(t)
	h := newTestHome(t, 1, f.Chain, blockFiles{"import/" + formatActiveName(1): f.encodeCertifiedBlocks(1, 9)})
	for _, expected := range []bool{false, true} {
		if h.requireHeights(h.startAtHeight(9), "1 to 9"); h.hasFile(indexPath) != expected {
			t.Fatalf("the index exists: %t, expected %t", !expected, expected)
		}
		h.writeFile(indexPath, nil)
	}
}

// Without either, a start with a lost configuration would prune the archive.
func TestArchiveKeepsItsAccountIndexUntilItHasAMarker(t *testing.T) {
	const accountIndexPath = "index/accounts/1-4096.index"
	f := newTestFrames(t)
	forEachInterruption(t, func(seed int) *testHome {
		h := newTestHome(t, seed, f.Chain, blockFiles{formatSealedName(1, 4): f.encodeWithTail()})
		testutil.RequireNoError(t, h.FS.CreateDirectory("index/accounts"))
		h.writeFile(accountIndexPath, nil)
		return h
	}, 0, func(h *testHome) {
		if !h.hasFile(accountIndexPath) && !h.hasFile(archiveMarkerName) {
			t.Fatal("nothing marks the archive")
		}
		if h.startAtHeight(0); h.hasFile(accountIndexPath) {
			t.Fatal("the account index remains")
		}
	})
}

// Every earlier release refuses a checkpoint file whose version is not 1 or 2.
func TestEarlierReleasesRefuseTheHomeBeforeAnyOtherFileChanges(t *testing.T) {
	f := newTestFrames(t)
	checkpoint := blockstoretest.EncodeFrame(10, 0, f.BuildCheckpoint(10).Append(nil))
	for _, files := range []blockFiles{
		{formatSealedName(1, 4): f.encodeWithTail(), formatActiveName(5): f.encodeBlocks(5, 6)},
		{formatSealedName(1, 10): f.encodeBlocks(1, 10), "checkpoint": checkpoint},
	} {
		forEachInterruption(t, func(seed int) *testHome { return newTestHome(t, seed, f.Chain, files) }, 0, func(h *testHome) {
			if content, _ := storage.ReadFile(h.FS, "blocks/checkpoint"); !bytes.HasPrefix(content, []byte("BRBLK\x03")) {
				for name, frames := range files {
					if content, err := storage.ReadFile(h.FS, "blocks/"+name); err != nil || content[5] != 1 || !bytes.HasSuffix(content, frames) || !h.hasFile(indexPath) {
						t.Fatalf("%s or the index has changed, but an earlier release accepts the home", name)
					}
				}
			}
			if hasCheckpoint := h.startAtHeight(0).GetLatestCheckpoint() != nil; hasCheckpoint != (files["checkpoint"] != nil) {
				t.Fatalf("the store has a checkpoint: %t", hasCheckpoint)
			}
		})
	}
}

func TestCanceledMigrationStopsBetweenTwoFiles(t *testing.T) {
	f := newTestFrames(t)
	h := newTestHome(t, 1, f.Chain, blockFiles{formatSealedName(1, 4): f.encodeBlocks(1, 4), formatActiveName(5): f.encodeBlocks(5, 5)})
	h.writeFile(firstReleaseLogName, nil)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	h.CheckCanceled = func() error { defer cancel(); return ctx.Err() }
	if err := h.Run(); !errors.Is(err, context.Canceled) {
		t.Fatalf("Run returned %v, expected context.Canceled", err)
	}
	h.CheckCanceled = t.Context().Err
	h.requireHeights(h.startAtHeight(0), "1 to 5")
}

func TestSegmentOfAnotherChainIsRefusedBeforeAnyChange(t *testing.T) {
	f := newTestFrames(t)
	h := newTestHome(t, 1, f.Chain, blockFiles{formatSealedName(1, 4): f.encodeWithTail()})
	initialContents := h.readBlockFiles()
	h.Network = blockstoretest.NewChain(t, 5, 0, 1).Network
	if testutil.CheckErrorContains(t, h.Run(), "belongs to chain"); !bytes.Equal(h.readBlockFiles(), initialContents) {
		t.Error("the block files have changed")
	}
}

func TestRecordedSegmentOfVersion1OpensWhole(t *testing.T) {
	text, err := os.ReadFile("testdata/segment.hex")
	testutil.RequireNoError(t, err)
	content, err := hex.DecodeString(strings.ReplaceAll(string(text), "\n", ""))
	testutil.RequireNoError(t, err)
	h := newTestHome(t, 1, blockstoretest.NewChain(t, 1, 12, 1), nil)
	h.writeFile("blocks/"+formatActiveName(1), content)
	h.requireHeights(h.startAtHeight(0), "1 to 10")
}
