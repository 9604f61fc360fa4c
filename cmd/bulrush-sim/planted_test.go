package main

import (
	"cmp"
	"encoding/json"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
)

var buildsPlantedBugs = flag.Bool("planted", false, "build the simulator with each planted bug and search for it")

// plantedBug is one replacement in a source file. It exists only in a build overlay.
type plantedBug struct {
	name, path, original, replacement string
	// suite must report one of expectedChecks, a regular expression.
	suite, expectedChecks string
	// validatorCount is 4 unless it is set.
	validatorCount int
	// secondGuard, unless nil, removes a check in another file that also prevents the bug.
	secondGuard *plantedBug
}

var plantedBugs = []plantedBug{
	{
		name: "count units instead of senders", path: "internal/consensus/finality/levels.go",
		original: "citedWeight := b.planes.sumWeight(b.cited)",
		replacement: `var citedWeight chain.Weight
			for _, first := range b.current {
				senders := newBitmap(len(b.weights))
				senders.setIntersection(first.senders, b.senders)
				for sender := range senders.iterateValidators() {
					units := b.votes.graph.GetChain(sender)
					for _, unit := range units[:min(int(panorama.GetEntries()[sender]), len(units))] {
						if unit.Body.GetSlot() >= first.slot {
							citedWeight += b.weights[sender]
						}
					}
				}
			}`,
		suite: "scramble", expectedChecks: "order|halt|summit_proof",
	},
	{
		name: "skip rule V3", path: "internal/consensus/dag/validate.go",
		original: "if vote == panorama.Majority {", replacement: "if vote != nil {",
		suite: "scramble", expectedChecks: "order|halt",
	},
	{
		name: "let a confirmation drop its own entry", path: "internal/consensus/dag/shared.go",
		original:    "if isFaulty || !d.coversUnit(previous, replaced) {",
		replacement: "if previous == nil && (isFaulty || replaced != nil) {",
		// The attack needs an equivocator and another hostile validator.
		suite: "attacks", expectedChecks: "validity", validatorCount: 7,
	},
	{
		name: "let a confirmation drop its previous panorama", path: "internal/consensus/dag/shared.go",
		original: "replaced != previous && !d.coversOtherEntries(base, previous)", replacement: "false",
		suite: "attacks", expectedChecks: "validity",
	},
	{
		name: "compute the majority block once per body", path: "internal/consensus/dag/shared.go",
		original:    "isVoteAllowed = d.allowsDerivedVote(",
		replacement: "isVoteAllowed = isVoteAllowed || d.allowsDerivedVote(",
		suite:       "split-votes", expectedChecks: "validity",
	},
	{
		name: "skip the fsync", path: "internal/storage/wal/log.go",
		original: "err = l.file.Sync()", replacement: "err = nil",
		suite: "faults", expectedChecks: "double_signing|durability|retraction",
	},
	{
		name: "send before the sync", path: "internal/consensus/sign.go",
		original: "c.head, c.output.MustSync = unit.Vote, true", replacement: "c.head = unit.Vote",
		suite: "faults", expectedChecks: "double_signing",
	},
	{
		name: "sign with the lease of another process", path: "internal/signing/machine.go",
		original: "!lease.IsWildcard() && lease.Token == m.token", replacement: "!lease.IsWildcard()",
		suite: "faults", expectedChecks: "double_signing|halt",
	},
}

// writeOverlay returns the path of a file for go build -overlay that plants the bug.
func (b plantedBug) writeOverlay(t *testing.T) string {
	t.Helper()
	replacements := map[string]string{}
	for change := &b; change != nil; change = change.secondGuard {
		sourcePath, plantedPath := change.writePlantedSource(t)
		replacements[sourcePath] = plantedPath
	}
	overlay, err := json.Marshal(map[string]map[string]string{"Replace": replacements})
	if err != nil {
		t.Fatal(err)
	}
	return writeTemporaryFile(t, "overlay.json", string(overlay))
}

func (b plantedBug) writePlantedSource(t *testing.T) (sourcePath, plantedPath string) {
	t.Helper()
	sourcePath, err := filepath.Abs(filepath.Join("..", "..", b.path))
	if err != nil {
		t.Fatal(err)
	}
	source, err := os.ReadFile(sourcePath)
	if count := strings.Count(string(source), b.original); err != nil || count != 1 {
		t.Fatalf("%s contains %q %d times, expected once (error: %v)", b.path, b.original, count, err)
	}
	return sourcePath, writeTemporaryFile(t, "planted.go", strings.Replace(string(source), b.original, b.replacement, 1))
}

func writeTemporaryFile(t *testing.T, name, content string) (path string) {
	t.Helper()
	path = filepath.Join(t.TempDir(), name)
	if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

// TestPlantedBugsAreFound checks that each replacement still applies and, with -planted, that random seeds expose it.
func TestPlantedBugsAreFound(t *testing.T) {
	for _, bug := range slices.Concat(plantedBugs, plantedEpochBugs, plantedProofBugs) {
		t.Run(bug.name, func(t *testing.T) {
			overlayPath := bug.writeOverlay(t)
			if !*buildsPlantedBugs {
				return
			}
			output, err := exec.CommandContext(t.Context(), "go", "run", "-overlay", overlayPath, ".",
				"run", "--suite", bug.suite, "--validators", strconv.Itoa(cmp.Or(bug.validatorCount, 4)),
				"--count", "10000", "--max-failures", "5").CombinedOutput()
			violation := regexp.MustCompile(`(?m)^seed \d+ \(.*?\): (` + bug.expectedChecks + `) at .*`).Find(output)
			if err == nil || violation == nil {
				t.Fatalf("no violation of %s (error: %v):\n%s", bug.expectedChecks, err, output)
			}
			t.Logf("%s\n%s", violation, regexp.MustCompile(`(?m)^\d+ runs .*`).Find(output))
		})
	}
}
