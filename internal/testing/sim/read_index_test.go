package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
	"github.com/bulrush-network/bulrush/internal/replica/freshness"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// readChecker tracks the highest block with a payload that an honest node has reported as final, or proved early.
type readChecker struct {
	t                            *testing.T
	scannedHeight, payloadHeight chain.Height
	// laggingReadCount counts the confirmed reads that began below payloadHeight.
	laggingReadCount int
	dropsStatements  bool
}

func (c *readChecker) updatePayloadHeight(r *run) {
	for _, each := range r.nodes {
		for each.incarnation != nil && each.isHonest() && c.scannedHeight < each.heights[chain.NetworkThreshold] {
			record, err := each.store.ReadRecord(c.scannedHeight + 1)
			if err != nil {
				break
			}
			if c.scannedHeight++; record.Block.PayloadSize != 0 {
				c.payloadHeight = max(c.payloadHeight, c.scannedHeight)
			}
		}
	}
}

// continuousReads begins a read as soon as the previous one is confirmed.
type continuousReads struct {
	*readChecker
	reader                *node
	sequence              uint64
	isPending, wasLagging bool
	expectedHeight        chain.Height
	// waitsForLag postpones each read until another node has reported a transfer that the reader has not.
	waitsForLag bool
}

func (c *continuousReads) GetPendingRead() uint64 {
	if _, isWrapped := c.reader.process.(statementDropper); c.dropsStatements && !isWrapped {
		c.reader.process = statementDropper{c.reader.process}
	}
	if !c.isPending {
		c.updatePayloadHeight(c.reader.run)
		if c.waitsForLag && c.reader.heights[chain.NetworkThreshold] >= c.payloadHeight {
			return 0
		}
		c.sequence, c.isPending, c.expectedHeight = c.sequence+1, true, c.payloadHeight
		c.wasLagging = c.reader.heights[chain.NetworkThreshold] < c.expectedHeight
	}
	return c.sequence
}

func (c *continuousReads) ConfirmReads(sequence uint64) {
	if sequence < c.sequence {
		return
	}
	if height := c.reader.heights[chain.NetworkThreshold]; height < c.expectedHeight || sequence != c.sequence {
		c.t.Errorf("node %d confirmed read %d at height %d, expected read %d and at least height %d", c.reader.id, sequence, height, c.sequence, c.expectedHeight)
	}
	if c.isPending = false; c.wasLagging && !c.reader.run.network.Validators.IsQuorum(c.reader.spec.Weight) {
		c.laggingReadCount++
	}
}

// statementDropper drops all messages of the read index.
type statementDropper struct{ transport.Process }

func (d statementDropper) HandleMessage(now time.Duration, peer transport.PeerID, encoded []byte) error {
	if len(encoded) != 0 && encoded[0] >= freshness.KindRequest && encoded[0] <= freshness.KindResponse {
		return nil
	}
	return d.Process.HandleMessage(now, peer, encoded)
}

func TestConfirmedReadsFollowFinalTransfers(t *testing.T) {
	checkContinuousReads(t, GenerateScenario, false)
}

func TestConfirmedReadsFollowFinalTransfersAcrossFailovers(t *testing.T) {
	testutil.RequireLongTests(t)
	checkContinuousReads(t, GenerateFailover, false)
}

func TestCitationsConfirmReadsWithoutStatements(t *testing.T) {
	checkContinuousReads(t, GenerateScenario, true)
}

func checkContinuousReads(t *testing.T, generate func(seed uint64, validatorCount int) *Scenario, dropsStatements bool) {
	t.Parallel()
	laggingReadCount, earlyProofCount := 0, 0
	// A continuous read begins when its node has just caught up, so the first seeds run again with waitsForLag.
	const seedCount, repeatedSeedCount = 24, 4
	for index := range uint64(seedCount + repeatedSeedCount) {
		seed, waitsForLag := index%seedCount, index >= seedCount
		t.Run(fmt.Sprint(index), func(t *testing.T) {
			scenario, checker := generate(seed, 7), &readChecker{t: t, dropsStatements: dropsStatements}
			scenario.script = func(r *run) {
				r.observeEarlyProof = func(_ *node, proof *chain.SummitProof, _ bool) {
					if proof.Commit.OutcomeCount != 0 && proof.Commit.Height > checker.payloadHeight {
						checker.payloadHeight = proof.Commit.Height
						earlyProofCount++
					}
				}
				for _, reader := range r.nodes {
					if reader.isHonest() {
						reader.reads = &continuousReads{readChecker: checker, reader: reader, waitsForLag: waitsForLag}
					}
				}
			}
			runChecked(t, scenario)
			laggingReadCount += checker.laggingReadCount
		})
	}
	t.Logf("%d confirmed reads began at a lagging node", laggingReadCount)
	if earlyProofCount == 0 {
		t.Error("no early proof raised the height that reads must reach")
	}
	if laggingReadCount == 0 {
		t.Error("no read that began at a lagging node was confirmed")
	}
}
