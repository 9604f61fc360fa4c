package consensus

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/membership"
	"github.com/bulrush-network/bulrush/internal/consensus/dag"
	"github.com/bulrush-network/bulrush/internal/consensus/pacemaker"
	"github.com/bulrush-network/bulrush/internal/consensus/wire"
	"github.com/bulrush-network/bulrush/internal/crypto/keys"
	"github.com/bulrush-network/bulrush/internal/crypto/sigverify"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

const (
	benchmarkValidatorCount = 300
	// Of the late validators, the first benchmarkSlowCount miss every bundle and the others are drawn each round.
	benchmarkLateCount = 30
	benchmarkSlowCount = 10
	benchmarkRounds    = 200
	benchmarkRoundTime = 170 * time.Millisecond
	// evictionBytes exceeds the last-level cache.
	evictionBytes = 64 << 20
)

// benchmarkHost has pending entries and every connection.
type benchmarkHost struct{}

func (benchmarkHost) GetWallTime() chain.Timestamp { return 0 }
func (benchmarkHost) GetRoundTrip() time.Duration  { return 0 }

func (benchmarkHost) ListChanges() []*membership.Change { return nil }

func (benchmarkHost) ListLeaseRequests() []*chain.LeaseRequest { return nil }
func (benchmarkHost) HasPending() bool                         { return true }
func (benchmarkHost) IsConnected(chain.ValidatorIndex) bool    { return true }

// advanceUntilUnblocked completes every task without an application, and returns the last Output.
func advanceUntilUnblocked(core *Core, now time.Duration) Output {
	var penalties []Penalty
	for {
		output := core.Advance(now)
		penalties = append(penalties, output.Penalties...)
		for _, block := range output.Payloads {
			core.HandlePayload(block, true)
		}
		for _, block := range output.FinalBlocks {
			core.HandleExecuted(block, chain.Commit{Height: block.Height, BlockID: block.ID})
		}
		for _, block := range output.SpeculativeBlocks {
			core.HandleSpeculated(block, &chain.Commit{Height: block.Height, BlockID: block.ID})
		}
		if output.Build != nil {
			core.HandleBuiltPayload(*output.Build, []byte{1})
		}
		if !output.IsBlocking {
			output.Penalties = penalties
			return output
		}
	}
}

// roundGenerator signs the units of every validator but the measured one, in a DAG of its own.
type roundGenerator struct {
	testing.TB
	*Core
	signers []*keys.PrivateKey
	// peerIndexes are the correct validators other than the measured one.
	peerIndexes []chain.ValidatorIndex
	// proposalUnits and measuredUnits are indexed by round. Round 0 has no proposal.
	proposalUnits, measuredUnits []*dag.Unit
	// hostileIndexes sign the costliest valid units: a confirmation with a long attestation of their
	// own, and a witness with a panorama of their own.
	hostileIndexes []chain.ValidatorIndex
}

// newRoundGenerator returns a generator and the measured core, which never leads and has confirmed round 0.
func newRoundGenerator(t testing.TB, faultyCount int) (*roundGenerator, *Core) {
	return newSizedRoundGenerator(t, benchmarkValidatorCount, faultyCount)
}

func newSizedRoundGenerator(t testing.TB, validatorCount, faultyCount int) (*roundGenerator, *Core) {
	g := &roundGenerator{TB: t, proposalUnits: []*dag.Unit{nil}}
	var publicKeys []chain.PublicKey
	for index := range validatorCount {
		g.signers = append(g.signers, keys.FromSeed([32]byte{byte(index), byte(index >> 8)}))
		publicKeys = append(publicKeys, g.signers[index].GetPublicKey())
	}
	validators, err := chain.NewValidatorSet(publicKeys, slices.Repeat([]chain.Weight{1}, len(publicKeys)))
	testutil.RequireNoError(t, err)
	network := &chain.Network{ChainID: chain.Hash{1}, Validators: validators, Parameters: chain.GetDefaultParameters()}
	config := Config{
		Network: network, Start: network.GetEraStart(nil), Threshold: chain.NetworkThreshold, Timing: GetDefaultTiming(),
		Host: benchmarkHost{}, Logger: slog.New(slog.DiscardHandler), Random: rand.New(rand.NewPCG(1, 1)),
		Estimator: pacemaker.NewDelayEstimator(benchmarkRoundTime), Counters: new(Counters),
		Peers: NewPeers(validators, benchmarkHost{}.IsConnected, rand.New(rand.NewPCG(1, 2))),
	}
	for _, index := range config.Random.Perm(len(publicKeys)) {
		validator := chain.ValidatorIndex(index)
		if len(config.Evidence) == faultyCount {
			g.peerIndexes = append(g.peerIndexes, validator)
			continue
		}
		var forks [2]chain.Header
		for round := range forks {
			forks[round] = chain.Header{Creator: validator, Body: (&chain.HeaderBody{Round: chain.Round(round)}).Seal(network.ChainID)}
			forks[round].Sign(g.signers[index])
		}
		config.Evidence = append(config.Evidence, chain.NewEvidence(forks[0], forks[1]))
	}
	g.Core = newCoreWithRecordedEvidence(config)
	for round := range chain.Round(benchmarkRounds + 1) {
		leader := g.getLeader(round + 1)
		g.peerIndexes = append([]chain.ValidatorIndex{leader}, slices.DeleteFunc(g.peerIndexes, func(peer chain.ValidatorIndex) bool { return peer == leader })...)
	}
	last := len(g.peerIndexes) - 1
	config.Self, config.Signer, g.peerIndexes = g.peerIndexes[last], g.signers[g.peerIndexes[last]], g.peerIndexes[:last]
	measured := newCoreWithRecordedEvidence(config)
	measured.Begin(0, config.Start.Commit, true)
	measured.Advance(0)
	return g, measured
}

// newCoreWithRecordedEvidence is New, which leaves evidence of the core's own era unrecorded.
func newCoreWithRecordedEvidence(config Config) *Core {
	core := New(config)
	for _, evidence := range config.Evidence {
		core.recordEvidenceAgainst(evidence.GetValidator())
	}
	return core
}

func (g *roundGenerator) getLeader(round chain.Round) chain.ValidatorIndex {
	leaders := g.schedule.GetLeaders(round)
	return leaders[slices.IndexFunc(leaders, func(leader chain.ValidatorIndex) bool { return !g.graph.IsFaulty(leader) })]
}

// addUnit signs draft, whose body is complete, as the next unit of creator.
func (g *roundGenerator) addUnit(creator chain.ValidatorIndex, draft *dag.Candidate) *dag.Unit {
	draft.Header = chain.Header{Body: draft.Header.Body.Seal(g.config.Network.ChainID), Creator: creator}
	header := &draft.Header
	if previous := g.graph.GetLatest(creator); previous != nil {
		header.Sequence, header.Previous = previous.Sequence+1, previous.ID
	}
	header.Sign(g.signers[creator])
	unit, err := g.graph.Add(draft)
	testutil.RequireNoError(g, err)
	return unit
}

// addConfirmations adds the missing confirmations of creator below endRound. They vote and finalize as the measured validator did.
func (g *roundGenerator) addConfirmations(creator chain.ValidatorIndex, endRound chain.Round) {
	var firstRound chain.Round
	if latest := g.graph.GetLatest(creator); latest != nil {
		firstRound = latest.Body.Round + 1
	}
	for round := firstRound; round < endRound; round++ {
		measured := g.measuredUnits[round]
		draft := g.graph.GetCandidate(measured, g.graph.GetCitations(measured.Panorama))
		if round == 0 || !slices.Contains(g.hostileIndexes, creator) {
			g.addUnit(creator, draft)
			continue
		}
		draft.Header.Body, draft.Attestation = new(*measured.Body), make([]byte, g.validators.GetMaxAttestationSize())
		copy(draft.Attestation, g.validators.Keys[creator][:])
		draft.Header.Body.PanoramaHash = chain.HashConfirmation(measured.Proposal.ID, draft.Attestation)
		g.addUnit(creator, draft)
		if measured != g.measuredUnits[len(g.measuredUnits)-1] {
			// The proposal after a late unit would not cover its witness.
			continue
		}
		panorama, body := g.buildLatestPanorama(round, chain.PhaseWitness), *measured.Body
		body.Phase, body.PanoramaHash = chain.PhaseWitness, panorama.Hash
		g.addUnit(creator, &dag.Candidate{Header: chain.Header{Body: &body}, Citations: g.graph.GetCitations(panorama)})
	}
}

// buildProposal returns the next leader and its message. confirmation is the measured validator's latest unit.
func (g *roundGenerator) buildProposal(confirmation *dag.Unit) (chain.ValidatorIndex, []byte) {
	g.measuredUnits = append(g.measuredUnits, confirmation)
	round, firstPosition := chain.Round(len(g.measuredUnits)), len(g.graph.GetUnits())
	leader := g.getLeader(round)
	g.config.Random.Shuffle(len(g.peerIndexes)-benchmarkSlowCount, func(a, b int) {
		g.peerIndexes[a], g.peerIndexes[b] = g.peerIndexes[b], g.peerIndexes[a]
	})
	g.addConfirmations(leader, round)
	// A validator that is late in this bundle could lose one of those turns.
	for offset := range chain.Round(timelyRounds) {
		g.addConfirmations(g.getLeader(round+rankingLag+offset), round)
	}
	g.addConfirmations(confirmation.Creator, round)
	// A late unit reaches the leader with its creator's next one, so the units of two rounds are interleaved.
	for _, index := range g.config.Random.Perm(len(g.peerIndexes)) {
		if index < len(g.peerIndexes)-benchmarkLateCount {
			g.addConfirmations(g.peerIndexes[index], round)
		} else {
			g.addConfirmations(g.peerIndexes[index], round-1)
		}
	}
	panorama := g.buildLatestPanorama(round, chain.PhaseProposal)
	payload, parent, body := []byte{1}, panorama.Majority, *confirmation.Body
	block := &chain.Block{
		Rules: chain.LatestRulesVersion,
		EraID: body.EraID, Height: parent.Height + 1, Parent: parent.ID, Round: round, Proposer: leader,
		PayloadHash: chain.HashPayload(payload), PayloadSize: uint32(len(payload)),
	}
	body.Round, body.Phase, body.HasBlock, body.Vote = round, chain.PhaseProposal, true, block.Seal().ID
	body.PanoramaHash = panorama.Hash
	draft := &dag.Candidate{Header: chain.Header{Body: &body}, Citations: g.graph.GetCitations(panorama), Block: block}
	g.proposalUnits = append(g.proposalUnits, g.addUnit(leader, draft))
	batch := g.buildColumnBatch(g.graph.GetUnits()[firstPosition:], nil, g.forks.GetGrant, func(*dag.Unit) bool {
		return true
	})
	return leader, g.encodeMessage(&wire.Proposal{Batch: batch, Payload: payload})
}

func measureLiveHeap() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

// The steps of handleRound.
var roundSteps = [...]string{"decode", "screen", "verify", "handle", "advance"}

// handleRound takes core from an encoded proposal to its confirmation, and returns the duration of each step.
func handleRound(t testing.TB, core *Core, verifier chain.Verifier, leader chain.ValidatorIndex, encoded []byte) (durations [len(roundSteps)]time.Duration) {
	now, begin, step := core.now+benchmarkRoundTime, time.Now(), 0
	endStep := func() { durations[step], begin, step = time.Since(begin), time.Now(), step+1 }
	_, message, decodeErr := wire.Decode(core.config.Network, encoded)
	endStep()
	screened, screenErr := core.ScreenMessage(leader, message)
	endStep()
	verified, _ := Verify(verifier, []Screened{screened})
	endStep()
	core.HandleMessage(now, verified[0])
	endStep()
	output := advanceUntilUnblocked(core, now)
	for _, record := range append(output.Records, advanceUntilUnblocked(core, now).Records...) {
		core.ReleaseRecord(record)
	}
	endStep()
	if decodeErr != nil || screenErr != nil || len(output.Penalties) != 0 || !output.MustSync {
		t.Fatalf("round %d was not confirmed: errors %v and %v, penalties %v", core.round, decodeErr, screenErr, output.Penalties)
	}
	return durations
}

// BenchmarkRound measures one validator's consensus work for a pipelined round, with cold caches. One
// iteration is benchmarkRounds rounds. The metrics are per round: medians for times, and otherwise means.
func BenchmarkRound(b *testing.B) {
	evictionBuffer := make([]byte, evictionBytes)
	for _, shape := range []roundShape{{300, 0, 0}, {300, 20, 0}, {300, 0, 40}, {1000, 0, 0}, {1000, 0, 133}} {
		name := fmt.Sprintf("validators=%d,faulty=%d,hostile=%d", shape.validatorCount, shape.faultyCount,
			shape.hostileCount)
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				measureRounds(b, shape, evictionBuffer)
			}
			b.ReportMetric(0, "ns/op")
		})
	}
}

type roundShape struct{ validatorCount, faultyCount, hostileCount int }

func measureRounds(b *testing.B, shape roundShape, evictionBuffer []byte) {
	generator, core := newSizedRoundGenerator(b, shape.validatorCount, shape.faultyCount)
	generator.hostileIndexes = slices.Clone(generator.peerIndexes[:shape.hostileCount])
	verifier := sigverify.New(core.validators.Keys...)
	var samples [len(roundSteps)][]time.Duration
	var before, after runtime.MemStats
	var allocatedBytes, allocationCount, bundleBytes uint64
	for range benchmarkRounds {
		leader, encoded := generator.buildProposal(core.graph.GetLatest(core.config.Self))
		bundleBytes += uint64(len(encoded))
		runtime.GC()
		runtime.ReadMemStats(&before)
		for offset := 0; offset < len(evictionBuffer); offset += 64 {
			evictionBuffer[offset]++
		}
		durations := handleRound(b, core, verifier, leader, encoded)
		runtime.ReadMemStats(&after)
		allocatedBytes, allocationCount = allocatedBytes+after.TotalAlloc-before.TotalAlloc, allocationCount+after.Mallocs-before.Mallocs
		for step, duration := range durations {
			samples[step] = append(samples[step], duration)
		}
	}
	if core.certifiedHeight+6 < benchmarkRounds {
		b.Fatalf("certified height is %d after %d rounds", core.certifiedHeight, benchmarkRounds)
	}
	for step, name := range roundSteps {
		slices.Sort(samples[step])
		b.ReportMetric(float64(samples[step][benchmarkRounds/2].Microseconds()), name+"-µs")
	}
	b.ReportMetric(float64(allocatedBytes/benchmarkRounds), "allocated-B")
	b.ReportMetric(float64(allocationCount/benchmarkRounds), "allocations")
	b.ReportMetric(float64(bundleBytes/benchmarkRounds), "bundle-B")
	generator.measuredUnits = nil
	measureLiveHeap() // This empties the verifier's pools.
	withCore := measureLiveHeap()
	runtime.KeepAlive(core)
	b.ReportMetric(float64((withCore-measureLiveHeap())/benchmarkRounds), "retained-B")
}
