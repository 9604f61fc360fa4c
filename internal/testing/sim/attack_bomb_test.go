package sim

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/consensus/wire"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

const (
	// The bomb doubles with every two colluders, so 100,000 forks take 33 of them.
	bombValidatorCount, bombColluderCount = 104, 33
	// bombMemoryCap limits the live heap of the whole simulated network, the bomb itself included.
	bombMemoryCap = 768 << 20
	// maxBombPageBytes exceeds one response of the bomb's builder, but not two.
	maxBombPageBytes = 256 << 10
)

// bombCost sums, over the honest nodes, their units per round and the most bytes that each fetched from one peer.
// maxFetchedBytes is the largest term of fetchedBytes, since a sum can hide one node's cost.
type bombCost struct{ storedUnits, fetchedBytes, maxFetchedBytes uint64 }

func (c *bombCost) addCost(added bombCost) {
	c.storedUnits, c.fetchedBytes = c.storedUnits+added.storedUnits, c.fetchedBytes+added.fetchedBytes
	c.maxFetchedBytes = max(c.maxFetchedBytes, added.maxFetchedBytes)
}

// runLayeredBomb runs one bomb of at least forkCount forks inside a single era, so that no ban helps.
func runLayeredBomb(t *testing.T, seed uint64, forkCount int, script func(*run)) (cost bombCost) {
	t.Helper()
	scenario := NewScenario(seed, bombValidatorCount)
	scenario.Parameters.EraRounds, scenario.MinDuration, scenario.StopsAtHeal = 1000, 3*time.Second, true
	for index := range bombColluderCount {
		scenario.AddAttacker(index, Attack{Behaviors: []string{"layered_bomb"}, Start: attackStart, Accomplices: listIndexes(0, bombColluderCount), BombSize: forkCount})
	}
	scenario.Nodes[bombColluderCount-1].Bandwidth = 10 << 30
	var builder *node
	scenario.script = func(r *run) {
		builder = r.nodes[bombColluderCount-1]
		// No node fetches for the bomb while rounds are timely, so one round times out.
		r.dropsMessage = func(_, _ *node, message []byte) bool {
			return message[0] == wire.KindShard && r.now > attackStart && r.now < 4*attackStart
		}
		script(r)
	}
	result := runChecked(t, scenario)
	for _, summary := range result.Nodes[bombColluderCount:] {
		cost.storedUnits += uint64(summary.Status.StoredUnits / result.RoundCount)
		var maxBytes uint64
		for _, view := range summary.Views {
			maxBytes = max(maxBytes, view.FetchedBytes)
		}
		cost.fetchedBytes, cost.maxFetchedBytes = cost.fetchedBytes+maxBytes, max(cost.maxFetchedBytes, maxBytes)
	}
	signedCount, sentCount := builder.attackStats.ForksSigned.Load(), builder.attackStats.ForksSent.Load()
	t.Logf("%d forks signed, %d served; honest nodes: %+v, at most %d forks of one validator, height %d", signedCount, sentCount, cost, result.MaxStoredForks, result.Height)
	if signedCount < uint64(forkCount) || sentCount == 0 || len(result.Nodes[bombValidatorCount-1].Equivocators) == 0 {
		t.Fatalf("the bomb took no effect: expected %d forks, a request for them and evidence", forkCount)
	}
	return cost
}

func TestLayeredBombCostDoesNotDependOnItsSize(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	isClose := func(first, second uint64) bool { return 10*max(first, second) <= 11*min(first, second) }
	// The number of nodes that draw the builder for a request is random, so the sums are compared over all seeds.
	var smallTotal, largeTotal bombCost
	for seed := uint64(1); seed <= 4; seed++ {
		small, large := runLayeredBomb(t, seed, 10_000, func(*run) {}), runLayeredBomb(t, seed, 100_000, func(*run) {})
		if !isClose(small.maxFetchedBytes, large.maxFetchedBytes) {
			t.Errorf("seed %d: the worst node fetched %d bytes from one peer at 10,000 forks and %d at 100,000, expected at most 10%% difference",
				seed, small.maxFetchedBytes, large.maxFetchedBytes)
		}
		smallTotal.addCost(small)
		largeTotal.addCost(large)
	}
	if !isClose(smallTotal.storedUnits, largeTotal.storedUnits) || !isClose(smallTotal.fetchedBytes, largeTotal.fetchedBytes) {
		t.Errorf("cost is %+v at 10,000 forks and %+v at 100,000, expected at most 10%% difference", smallTotal, largeTotal)
	}
	if largeTotal.maxFetchedBytes > maxBombPageBytes {
		t.Errorf("one node fetched %d bytes from one peer, expected one page of at most %d", largeTotal.maxFetchedBytes, maxBombPageBytes)
	}
}

func TestLayeredBombStaysUnderMemoryCap(t *testing.T) {
	testutil.RequireLongTests(t)
	var peakBytes uint64
	runLayeredBomb(t, 1, 100_000, func(r *run) {
		r.repeatUntil(func() bool {
			if r.now%(250*time.Millisecond) != 0 {
				return false
			}
			var memory runtime.MemStats
			runtime.GC()
			runtime.ReadMemStats(&memory)
			if peakBytes = max(peakBytes, memory.HeapAlloc); peakBytes > bombMemoryCap {
				t.Fatalf("memory cap exhausted: %d MiB at %s, with %d units on one node", peakBytes>>20, r.now, r.nodes[bombValidatorCount-1].getStatus().StoredUnits)
			}
			return r.now >= 3*time.Second
		})
	})
	t.Logf("peak live heap: %d MiB", peakBytes>>20)
}

// admissionRemovals turns the core into one that fetches and stores every valid fork, as the paper's basic protocol does.
var admissionRemovals = map[string][][2]string{
	"consensus/admission/work.go": {{"return b.peers[peer].awaited.GetRefillTime(0) <= now", "return true"}},
	// It holds forks above its own tip without a proof, and passes them on without one.
	"consensus/admission/forks.go": {{
		"if grant == nil || hasBranch[", "if grant == nil || int(unit.Sequence-grant.Branch.FirstSequence) >= len(grant.Branch.BodyHashes) || hasBranch[",
	}},
	// It follows the dependencies of the builder for as long as the responses make progress.
	"consensus/fetch.go": {
		{"	isHolder := c.markHolders(blocked)\n", "	isHolder := c.markHolders(blocked)\n	isHolder[bombBuilder] = true\n"},
		{"c.isBehind, c.isSynchronized = false, true", "c.isSynchronized = true"},
		{"	headAttemptCount = 2\n", fmt.Sprintln("	headAttemptCount = 2\n	bombBuilder =", bombColluderCount-1)},
	},
	"consensus/receive.go":        {{"if isFaulty && grant == nil {", "if false {"}, {"	if isFaulty {\n", "	if grant != nil {\n"}},
	"consensus/unproven_forks.go": {{"found && id != header.ID", "found && id != header.ID && false"}},
}

func TestLayeredBombExhaustsMemoryCapWithoutAdmission(t *testing.T) {
	t.Parallel()
	testutil.RequireLongTests(t)
	directory, replacements := t.TempDir(), map[string]string{}
	for name, edits := range admissionRemovals {
		path, err := filepath.Abs(filepath.Join("..", "..", name))
		if err != nil {
			t.Fatal(err)
		}
		content, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		source := string(content)
		for _, edit := range edits {
			if strings.Count(source, edit[0]) != 1 {
				t.Fatalf("%s must contain %q exactly once", name, edit[0])
			}
			source = strings.Replace(source, edit[0], edit[1], 1)
		}
		replacements[path] = writeTestFile(t, directory, filepath.Base(name), []byte(source))
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replacements})
	if err != nil {
		t.Fatal(err)
	}
	output, err := exec.CommandContext(t.Context(), "go", "test", "-overlay", writeTestFile(t, directory, "overlay.json", overlay),
		"-vet=off", "-run", "^TestLayeredBombStaysUnderMemoryCap$", ".").CombinedOutput()
	if t.Logf("without admission:\n%s", output); err == nil || !strings.Contains(string(output), "memory cap exhausted") {
		t.Fatalf("error is %v, expected the memory cap to be exhausted", err)
	}
}

func writeTestFile(t *testing.T, directory, name string, content []byte) string {
	t.Helper()
	path := filepath.Join(directory, name)
	if err := os.WriteFile(path, content, 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}
