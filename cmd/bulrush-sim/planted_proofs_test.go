package main

import (
	"os/exec"
	"strings"
	"testing"
)

const (
	proofSource       = "internal/chain/summit_proof.go"
	speculationSource = "internal/payments/ledger/speculate.go"
	attestationSource = "internal/consensus/attest.go"
)

// plantedProofBugs concern summit proofs, ban credit and speculative execution.
var plantedProofBugs = []plantedBug{
	{
		name: "count signers that are no members", path: proofSource,
		original: "if !t.claim.HasMember(header.Creator) {", replacement: "if false {",
		suite: "scramble", expectedChecks: "summit_proof",
	},
	{
		name: "accept signers of two proposals", path: proofSource,
		original: "body.PanoramaHash != panoramaHash:", replacement: "panoramaHash == Hash{}:",
		suite: "scramble", expectedChecks: "summit_proof",
	},
	{
		name: "count banned signers", path: proofSource,
		original: "case p.isBanned(header.Creator):", replacement: "case false:",
		suite: "attacks", expectedChecks: "summit_proof",
	},
	{
		name: "take bans that the era id does not cover", path: proofSource,
		original: "eraID != proposal.EraID {", replacement: "eraID == (Hash{}) {",
		suite: "faults", expectedChecks: "summit_proof",
	},
	{
		name: "let the proposer vouch for the attestation", path: proofSource,
		original: "ToPercent(t.banCredit+t.confirmedWeight)", replacement: "ToPercent(t.banCredit+quorum)",
		suite: "attacks", expectedChecks: "summit_proof",
	},
	{
		name: "attest without checking the intermediate votes", path: attestationSource,
		original: "!slices.ContainsFunc(units, isDissenting)", replacement: "!isDissenting(units[0])",
		suite: "scramble", expectedChecks: "summit_proof",
	},
	{
		name: "attest levels outside the proposal's downset", path: "internal/consensus/finality/claims.go",
		original: "units.creators, groups.getCitedFrom(slot))", replacement: "units.creators, units.creators); _ = groups",
		suite: "scramble", expectedChecks: "summit_proof",
	},
	{
		name: "apply speculative blocks to the state", path: "internal/consensus/finalize.go",
		original: "c.requestExecution(target)",
		replacement: "if c.head != nil && c.head.Supports(target) { target = c.head }; " +
			"c.requestExecution(target)",
		suite: "scramble", expectedChecks: "halt|order|fatal_error",
	},
	{
		name: "forget the final blocks that were not executed", path: "internal/consensus/execution.go",
		original: "return target.ListAbove(executed.Height)", replacement: "return nil",
		suite: "faults", expectedChecks: "durability|retraction",
	},
	{
		name: "trust the signatures of a logged payload", path: "internal/replica/payloads.go",
		original:    "entry.payload = check.payload",
		replacement: "entry.payload = check.payload; check.payload.AdoptCommit(&chain.Commit{OutcomeCount: 1})",
		suite:       "attacks", expectedChecks: "order",
	},
}

// scriptedBugs need a situation that random scenarios do not contain. The named test must fail.
var scriptedBugs = []struct {
	plantedBug
	testPackage, testName string
}{
	{plantedBug{
		name: "finalize by a summit proof", path: attestationSource,
		original: "c.raiseSigned(block)", replacement: "c.raiseSigned(block); c.detector.RaiseThreshold(block, 33)",
	}, "internal/testing/adversary", "TestFalseAttestationOfAQuorumFinalizesNothing"},
	{plantedBug{
		name: "report a commit that nobody else signed", path: "internal/consensus/finalize.go",
		original: "c.signed.FindCommonAncestor(c.lastFinal)", replacement: "c.lastFinal",
		secondGuard: &plantedBug{
			path:     "internal/replica/proofs.go",
			original: "height = min(height, proved[threshold])",
		},
	}, "internal/testing/sim", "TestNodeWithDamagedStateHaltsBeforeItReportsAnOutcome"},
	{plantedBug{
		name: "credit bans twice in the cap", path: "internal/chain/attestation.go",
		original: "GetQuorumThreshold(banCredit+quorum)", replacement: "GetQuorumThreshold(2*banCredit+quorum)",
	}, "internal/chain", "TestBranchesWithDifferentBansShareTheThresholdInEquivocators"},
	{plantedBug{
		name: "speculate on the overlay of an orphan", path: speculationSource,
		original: "l.discardSpeculation(depth)", replacement: "depth = len(l.speculated)",
	}, "internal/payments/ledger", "TestSpeculationPredictsCommitsAndLeavesNoTrace"},
	{plantedBug{
		name: "let a speculative last block change the valid indexes", path: speculationSource,
		original: "l.speculated = append(l.speculated, result)",
		replacement: "l.speculated = append(l.speculated, result); " +
			"if result.isLastOfEra { l.table.checkpointAccountCount = l.table.accountCount }",
	}, "internal/payments/ledger", "TestSpeculationPredictsCommitsAndLeavesNoTrace"},
	{plantedBug{
		name: "speculate without the snapshot root", path: speculationSource,
		original: "l.findSnapshotRoot(height); !found {", replacement: "l.findSnapshotRoot(height); !found && false {",
	}, "internal/payments/ledger", "TestSpeculationStopsAtAnUnknownSnapshotRootAndAtARestore"},
}

func TestPlantedBugsFailTheirScriptedTests(t *testing.T) {
	for _, bug := range scriptedBugs {
		t.Run(bug.name, func(t *testing.T) {
			overlayPath := bug.writeOverlay(t)
			if !*buildsPlantedBugs {
				return
			}
			output, err := exec.CommandContext(t.Context(),
				"go", "test", "-overlay", overlayPath, "../../"+bug.testPackage, "-run", bug.testName).CombinedOutput()
			if !strings.Contains(string(output), "--- FAIL: "+bug.testName) {
				t.Fatalf("%s did not fail (error: %v):\n%s", bug.testName, err, output)
			}
		})
	}
}
