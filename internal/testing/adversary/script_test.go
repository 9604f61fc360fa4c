package adversary

import (
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus"
	"github.com/bulrush-network/bulrush/internal/consensus/dag"
	"github.com/bulrush-network/bulrush/internal/consensus/pacemaker"
	"github.com/bulrush-network/bulrush/internal/consensus/schedule"
	"github.com/bulrush-network/bulrush/internal/consensus/wire"
	"github.com/bulrush-network/bulrush/internal/testing/testkit"
)

// script feeds hand-made units to the core of the last validator, through the wire format.
type script struct {
	*Attacker
	t       *testing.T
	network *chain.Network
	start   *chain.EraStart
	core    *consensus.Core
	self    chain.ValidatorIndex
	// output accumulates the core's records, messages, penalties and evidence.
	output consensus.Output
	// executed lists the blocks that the core has executed.
	executed []chain.Hash
}

// scriptedUnit is a signed unit and its citations.
type scriptedUnit struct {
	*dag.Candidate
	citations view
}

// newScript returns a core that signs only if isSigning is set.
func newScript(t *testing.T, threshold chain.Percent, isSigning bool, weights ...chain.Weight) *script {
	t.Helper()
	parameters := chain.GetDefaultParameters()
	parameters.EraRounds = 8
	network, signers := testkit.NewNetwork(weights, parameters)
	self, accomplices := chain.ValidatorIndex(len(weights)-1), map[chain.ValidatorIndex]chain.Signer{}
	for index, signer := range signers {
		accomplices[chain.ValidatorIndex(index)] = signer
	}
	attacker, err := New(Config{Network: network, Signer: signers[0], Accomplices: accomplices, Stats: new(Stats)})
	if err != nil {
		t.Fatal(err)
	}
	created := &script{Attacker: attacker, t: t, network: network, start: network.GetEraStart(nil), self: self}
	created.getCore = func() *consensus.Core { return created.core }
	created.startCore(threshold, isSigning)
	return created
}

// startCore replaces the core by one that has replayed the records so far.
func (s *script) startCore(threshold chain.Percent, isSigning bool) {
	timing := consensus.GetDefaultTiming()
	config := consensus.Config{
		Network: s.network, Start: s.start, Self: s.self, Threshold: threshold, Timing: timing, Host: scriptHost{},
		Logger: slog.New(slog.DiscardHandler), Random: rand.New(rand.NewPCG(1, 1)), Counters: new(consensus.Counters),
		Estimator: pacemaker.NewDelayEstimator(timing.InitialDelay),
		Peers:     consensus.NewPeers(s.network.Validators, scriptHost{}.IsConnected, rand.New(rand.NewPCG(1, 2))),
	}
	if isSigning {
		config.Signer = s.config.Accomplices[s.self]
	}
	s.core = consensus.New(config)
	for _, record := range s.output.Records {
		if err := s.core.Replay(record); err != nil {
			s.t.Fatal(err)
		}
	}
	s.core.Begin(s.now, s.start.Commit, true)
}

// scriptHost is connected to validator 0 only.
type scriptHost struct{ twinHost }

func (scriptHost) IsConnected(validator chain.ValidatorIndex) bool { return validator == 0 }

// joinViews returns the citations of parents and of their panoramas. Of two units with one sequence, the later parent's wins.
func (s *script) joinViews(parents []*scriptedUnit) view {
	joined := newView(s.network.Validators.Len())
	for _, parent := range parents {
		for index, entry := range parent.citations.entries {
			if entry > joined.entries[index] {
				joined.entries[index], joined.ids[index] = entry, parent.citations.ids[index]
			}
		}
	}
	for _, parent := range parents {
		if dag.Entry(parent.Header.Sequence+1) >= joined.entries[parent.Header.Creator] {
			joined.citeHeader(&parent.Header)
		}
	}
	return joined
}

// signView signs a unit with a random commit hash, so two calls give two forks.
func (s *script) signView(creator chain.ValidatorIndex, round chain.Round, phase chain.Phase, vote chain.Hash, citations view) *scriptedUnit {
	return &scriptedUnit{s.forgeUnit(creator, citations, chain.HeaderBody{
		Era: s.start.Era, EraID: s.start.ID, Round: round, Phase: phase, Vote: vote, Finalized: s.start.Commit.BlockID, CommitHash: s.generateHash(),
	}), citations}
}

func (s *script) signWitness(creator chain.ValidatorIndex, round chain.Round, vote chain.Hash, parents ...*scriptedUnit) *scriptedUnit {
	return s.signView(creator, round, chain.PhaseWitness, vote, s.joinViews(parents))
}

// signRound returns one witness of each creator, all with the same parents.
func (s *script) signRound(creators []chain.ValidatorIndex, round chain.Round, vote chain.Hash, parents ...*scriptedUnit) (units []*scriptedUnit) {
	for _, creator := range creators {
		units = append(units, s.signWitness(creator, round, vote, parents...))
	}
	return units
}

// signFirstRound returns the witnesses of round 0 of all validators but the core's.
func (s *script) signFirstRound() (units []*scriptedUnit) {
	for creator := range s.self {
		units = append(units, s.signWitness(creator, 0, s.start.Commit.BlockID))
	}
	return units
}

// signProposal returns a proposal of an empty block on parent, which is nil for the era's genesis.
func (s *script) signProposal(creator chain.ValidatorIndex, round chain.Round, parent *chain.Block, parents ...*scriptedUnit) *scriptedUnit {
	block := &chain.Block{
		Rules: chain.LatestRulesVersion,
		Era:   s.start.Era, EraID: s.start.ID, Height: 1, Parent: s.start.Commit.BlockID, Round: round, Proposer: creator, PayloadHash: chain.HashPayload(nil),
	}
	if parent != nil {
		block.Height, block.Parent = parent.Height+1, parent.ID
	}
	if round >= s.network.Parameters.EraRounds {
		block.NextStandings = schedule.New(s.network, s.start).ComputeNextStandings([]*chain.Block{block})
		block.NextLeases = s.start.Leases
	}
	unit := s.signView(creator, round, chain.PhaseProposal, block.Seal().ID, s.joinViews(parents))
	unit.Block, unit.Header.Body.HasBlock = block, true
	s.signUnit(unit.Candidate)
	return unit
}

// signProof returns the tip of validator 0 at unit, endorsed by all other validators.
func (s *script) signProof(unit *scriptedUnit) wire.Item {
	header := &unit.Header
	proof := &wire.TipProof{
		Set:      wire.TipSet{Tips: []wire.Tip{{Equivocator: header.Creator, UnitID: header.ID}}},
		Branches: []wire.Branch{{Equivocator: header.Creator, FirstSequence: header.Sequence, Previous: header.Previous, BodyHashes: []chain.Hash{header.Body.Hash}}},
	}
	message := chain.BuildSigningMessage(chain.DomainEndorsement, proof.Set.ComputeDigest(s.start.ID))
	for signer := range s.self {
		proof.Endorsements = append(proof.Endorsements, chain.ValidatorSignature{Signer: signer, Signature: s.config.Accomplices[signer].Sign(message)})
	}
	return wire.Item{Proof: proof}
}

func listItems(units ...*scriptedUnit) (batch wire.Batch) {
	for _, unit := range units {
		batch = append(batch, wire.Item{Unit: unit.Candidate})
	}
	return batch
}

// advanceCore runs the core at the current time and returns its new messages.
func (s *script) advanceCore() []consensus.Send {
	sentCount := len(s.output.Sends)
	for _, output := range advanceWithoutPayloads(s.core, s.now) {
		s.output.Records = append(s.output.Records, output.Records...)
		s.output.Sends = append(s.output.Sends, output.Sends...)
		s.output.Penalties = append(s.output.Penalties, output.Penalties...)
		s.output.Evidence = append(s.output.Evidence, output.Evidence...)
		for _, block := range output.FinalBlocks {
			s.executed = append(s.executed, block.ID)
		}
	}
	return s.output.Sends[sentCount:]
}

// deliverMessage hands message to the core and returns its responses.
func (s *script) deliverMessage(peer chain.ValidatorIndex, message wire.Message) []consensus.Send {
	s.t.Helper()
	_, decoded, err := wire.Decode(s.network, wire.Encode(s.start.Era, message))
	if err != nil {
		s.t.Fatal(err)
	}
	screened, err := s.core.ScreenMessage(peer, decoded)
	if err != nil {
		s.t.Fatal(err)
	}
	verified, penalties := consensus.Verify(testkit.Verifier{}, []consensus.Screened{screened})
	s.output.Penalties = append(s.output.Penalties, penalties...)
	for _, each := range verified {
		s.core.HandleMessage(s.now, each)
	}
	return s.advanceCore()
}

// stallRound advances the time until the core is a collector, if it leads in its round, and has recorded all evidence.
func (s *script) stallRound() {
	for s.advanceCore(); s.core.GetStatus().Attempt < pacemaker.StalledAttempt; s.advanceCore() {
		s.now += 10 * time.Millisecond
	}
}

// deliverUnits sends each unit from its creator, or in a response if the core cannot collect.
func (s *script) deliverUnits(units ...*scriptedUnit) {
	s.t.Helper()
	for _, unit := range units {
		if s.core.GetStatus().Step == pacemaker.StepFollowing {
			s.stallRound()
		}
		if s.core.GetStatus().Step == pacemaker.StepFollowing {
			s.respondToRequest(listItems(unit)...)
		} else {
			s.deliverMessage(unit.Header.Creator, &wire.Units{Batch: listItems(unit)})
		}
	}
}

// respondToRequest advances the time until the core requests units, and responds as validator 0.
func (s *script) respondToRequest(batch ...wire.Item) {
	s.t.Helper()
	for limit := s.now + time.Minute; !containsKind(s.advanceCore(), wire.KindUnitRequest); s.now += 10 * time.Millisecond {
		if s.now > limit {
			s.t.Fatal("the core sent no unit request within a minute")
		}
	}
	// The core ignores the kind of response that it has not requested.
	for _, isOwnUnits := range []bool{false, true} {
		s.deliverMessage(0, &wire.UnitResponse{Batch: batch, IsOwnUnits: isOwnUnits, IsComplete: true})
	}
}

func containsKind(sends []consensus.Send, kind wire.Kind) bool {
	return slices.ContainsFunc(sends, func(send consensus.Send) bool { return send.Message[0] == kind })
}

func (s *script) requireAccepted(expected bool, units ...*scriptedUnit) {
	s.t.Helper()
	for _, unit := range units {
		header := &unit.Header
		if isAccepted := s.core.GetDAG().FindUnit(header.Creator, header.Sequence, header.ID) != nil; isAccepted != expected {
			s.t.Fatalf("unit %d of validator %d: accepted is %t, expected %t; penalties: %v", header.Sequence, header.Creator, isAccepted, expected, s.output.Penalties)
		}
	}
}
