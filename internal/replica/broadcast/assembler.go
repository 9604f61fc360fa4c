package broadcast

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
)

const (
	maxRootsPerLeader = 256
	maxBytesPerLeader = 2 * transport.MaxMessageSize
	maxPendingBytes   = 12 * transport.MaxMessageSize
	// nearRounds is the number of rounds, from the limit of Prune on, in which honest leaders broadcast unless the node lags.
	nearRounds = 9
)

// Assembler collects shards and decodes broadcasts. It is not safe for concurrent use.
//
// Invariants:
//  1. Only shards with a valid signature and proof change its state.
//  2. A sender contributes to one root per key, and each index of a root counts once.
//     So a relay has one shard per key, and a leader one set of shards.
//  3. Stored bytes and roots are charged to the leader that signed them, who loses its
//     own oldest broadcasts beyond its limits. Charging the sender instead would let a
//     hostile leader exhaust the budget of an honest relay.
//  4. Beyond maxPendingBytes in total, all broadcasts after the near rounds are dropped, because
//     every leader has turns there. Then the leader with the most bytes loses its oldest.
type Assembler struct {
	network  *chain.Network
	verifier chain.Verifier
	decoder  decoder
	// assemblies holds each leader's roots in order of arrival.
	assemblies   [][]*assembly
	pendingBytes []int
	// Keys below firstEra and firstRound are stale.
	firstEra   chain.Era
	firstRound chain.Round
	stats      Stats
}

// assembly is the state of one signed header.
type assembly struct {
	key        Key
	headerHash chain.Hash
	signature  chain.Signature
	senders    []chain.ValidatorIndex
	// verifiedIndexes has a bit for each verified shard, and leaderIndexes for each that the leader delivered.
	verifiedIndexes, leaderIndexes uint64
	// firstShard has the relays. It is nil unless the state is stateCollecting.
	firstShard    *Shard
	received      []verifiedBody
	receivedBytes int
	state         assemblyState
}

type assemblyState uint8

const (
	stateCollecting assemblyState = iota
	stateDecoded
	// stateDiscarded follows an inconsistent code word or an eviction.
	stateDiscarded
)

// Result is the outcome of adding a shard. It is zero for a dropped shard.
type Result struct {
	// Verified means that the shard is authentic, and either new or the leader's first
	// delivery of its index. A relay forwards only a verified shard that the leader
	// delivered, which by invariant 2 is one shard per key.
	Verified bool
	// Data is the broadcast data. It is non-nil once per root and must not be modified.
	Data []byte
}

// Stats holds the assembler's gauges and counters.
type Stats struct {
	// PendingBytes and Roots are the current sizes.
	PendingBytes, Roots int
	// DroppedShards counts stale, duplicate and surplus shards.
	DroppedShards uint64
	// DecodedRoots, InconsistentRoots and EvictedRoots count how roots ended.
	DecodedRoots, InconsistentRoots, EvictedRoots uint64
}

// NewAssembler returns an empty assembler.
func NewAssembler(network *chain.Network, verifier chain.Verifier) *Assembler {
	validatorCount := network.Validators.Len()
	return &Assembler{
		network: network, verifier: verifier,
		assemblies: make([][]*assembly, validatorCount), pendingBytes: make([]int, validatorCount),
	}
}

// GetStats returns the current gauges and counters.
func (a *Assembler) GetStats() Stats { return a.stats }

// Add processes a shard that sender delivered, and may keep a reference to its
// message. An error wraps ErrInvalidShard or ErrInconsistent; any other is a bug.
func (a *Assembler) Add(shard *Shard, sender chain.ValidatorIndex) (Result, error) {
	if !shard.IsRelay(sender) && sender != shard.Key.Leader {
		return Result{}, fmt.Errorf("%w: sender %d is neither a relay of index %d nor leader %d", ErrInvalidShard, sender, shard.Index, shard.Key.Leader)
	}
	target, isNeeded := a.findAssembly(shard, sender)
	if !isNeeded {
		a.stats.DroppedShards++
		return Result{}, nil
	}
	leaf, err := a.verifyShard(shard, target)
	if err != nil {
		return Result{}, err
	}
	if target == nil {
		target = a.createAssembly(shard)
	}
	isNew := target.verifiedIndexes&(1<<shard.Index) == 0
	target.verifiedIndexes |= 1 << shard.Index
	if sender == shard.Key.Leader {
		target.leaderIndexes |= 1 << shard.Index
	}
	if !slices.Contains(target.senders, sender) {
		target.senders = append(target.senders, sender)
	}
	if target.state == stateDecoded || !isNew {
		return Result{Verified: true}, nil
	}
	target.received = append(target.received, verifiedBody{shard.Index, leaf, shard.body})
	if len(target.received) == shard.DataShards {
		return a.decodeAssembly(target, shard)
	}
	a.chargeBytes(target, getBodyOffset(shard.TotalShards, shard.GroupCount*shard.TotalShards)+len(shard.receiverGroups)+len(shard.body))
	a.enforceByteLimits(shard.Key.Leader)
	return Result{Verified: true}, nil
}

// SelectRepairRelays returns one relay for each shard that receiver needs to decode the broadcast of key.
// Each attempt selects relays of another group than the receiver's own, as far as there are such groups.
// It starts with the nearest by the receiver's distances, which may be nil.
func (a *Assembler) SelectRepairRelays(key Key, receiver chain.ValidatorIndex, attempt int, distances Distances) (relays []chain.ValidatorIndex) {
	position := slices.IndexFunc(a.assemblies[key.Leader], func(candidate *assembly) bool {
		return candidate.key == key && candidate.state == stateCollecting
	})
	if position < 0 {
		return nil
	}
	target := a.assemblies[key.Leader][position]
	shard, neededCount := target.firstShard, target.firstShard.DataShards-len(target.received)
	for offset := 0; offset < shard.TotalShards && len(relays) < neededCount; offset++ {
		// The receivers of one relay spread their requests over the missing indexes and the other groups.
		index := (int(receiver) + attempt + offset) % shard.TotalShards
		if target.verifiedIndexes&(1<<index) != 0 {
			continue
		}
		if others := shard.listOtherRelays(index, receiver, distances); others[attempt%len(others)] != receiver {
			relays = append(relays, others[attempt%len(others)])
		}
	}
	return relays
}

// listOtherRelays returns the relays of index that do not serve receiver, nearest first, or the only relay of index.
func (s *Shard) listOtherRelays(index int, receiver chain.ValidatorIndex, distances Distances) []chain.ValidatorIndex {
	relays := make([]chain.ValidatorIndex, max(1, s.GroupCount-1))
	for position := range relays {
		groupOffset := 1 + (int(receiver)/s.TotalShards+position)%len(relays)
		relays[position] = s.getGroupRelay(index, (s.getGroup(index, receiver)+groupOffset)%s.GroupCount)
	}
	slices.SortStableFunc(relays, func(first, second chain.ValidatorIndex) int {
		return cmp.Compare(max(distances.getDistance(first), int(maxLocalDistance)), max(distances.getDistance(second), int(maxLocalDistance)))
	})
	return relays
}

// ComputeRootCost returns the work, in batched signature checks, of verifying and
// decoding the broadcast of shard, or 0 if its root is known.
func (a *Assembler) ComputeRootCost(shard *Shard) int {
	const signatureCost, matrixEntriesPerCheck, codedBytesPerCheck = 16, 32, 16 << 10
	hasHeader := func(candidate *assembly) bool { return candidate.headerHash == shard.headerHash }
	if slices.ContainsFunc(a.assemblies[shard.Key.Leader], hasHeader) {
		return 0
	}
	matrixCost := shard.DataShards * shard.TotalShards / matrixEntriesPerCheck
	return signatureCost + matrixCost + shard.TotalShards*len(shard.body)/codedBytesPerCheck
}

// Prune drops every broadcast before round belowRound of era, and makes Add drop
// their shards from now on. It never moves that limit back.
func (a *Assembler) Prune(era chain.Era, belowRound chain.Round) {
	if a.isStale(Key{Era: era, Round: belowRound}) || (era == a.firstEra && belowRound == a.firstRound) {
		return
	}
	a.firstEra, a.firstRound = era, belowRound
	for leader, assemblies := range a.assemblies {
		a.assemblies[leader] = slices.DeleteFunc(assemblies, func(candidate *assembly) bool {
			if !a.isStale(candidate.key) {
				return false
			}
			a.finishAssembly(candidate, stateDiscarded)
			a.stats.Roots--
			return true
		})
	}
}

func (a *Assembler) isStale(key Key) bool {
	return key.Era < a.firstEra || (key.Era == a.firstEra && key.Round < a.firstRound)
}

// findAssembly returns the assembly of the shard's header, nil if it is new, and
// whether the shard is worth verifying.
func (a *Assembler) findAssembly(shard *Shard, sender chain.ValidatorIndex) (target *assembly, isNeeded bool) {
	if a.isStale(shard.Key) {
		return nil, false
	}
	for _, candidate := range a.assemblies[shard.Key.Leader] {
		if candidate.key != shard.Key {
			continue
		}
		if candidate.headerHash == shard.headerHash {
			target = candidate
		} else if slices.Contains(candidate.senders, sender) {
			return nil, false
		}
	}
	if target == nil {
		return nil, true
	}
	// A relay has to verify and forward the shard that the leader sends it, even after
	// decoding or after another group's relay has delivered the same index.
	if sender == shard.Key.Leader {
		return target, target.state != stateDiscarded && target.leaderIndexes&(1<<shard.Index) == 0
	}
	return target, target.state == stateCollecting && target.verifiedIndexes&(1<<shard.Index) == 0
}

// verifyShard returns the shard's leaf. It skips the signature check only for the
// very bytes that passed it before: a relay that forwarded any other unchecked
// signature would be blamed for it.
func (a *Assembler) verifyShard(shard *Shard, known *assembly) (chain.Hash, error) {
	if known == nil || known.signature != shard.signature {
		check := chain.SignatureCheck{
			Key:       &a.network.Validators.Keys[shard.Key.Leader],
			Message:   buildSigningMessage(a.network, shard.header),
			Signature: &shard.signature,
		}
		if !a.verifier.VerifyAll([]chain.SignatureCheck{check}) {
			return chain.Hash{}, fmt.Errorf("%w: signature of leader %d does not verify", ErrInvalidShard, shard.Key.Leader)
		}
	}
	leaf := hashBody(shard.body)
	if computeRoot(leaf, shard.Index, shard.proof) != shard.Root {
		return chain.Hash{}, fmt.Errorf("%w: proof of index %d does not yield root %s", ErrInvalidShard, shard.Index, shard.Root)
	}
	return leaf, nil
}

func (a *Assembler) createAssembly(shard *Shard) *assembly {
	assemblies := a.assemblies[shard.Key.Leader]
	if len(assemblies) == maxRootsPerLeader {
		a.evictAssembly(assemblies[0])
		assemblies = slices.Delete(assemblies, 0, 1)
		a.stats.Roots--
	}
	created := &assembly{key: shard.Key, headerHash: shard.headerHash, signature: shard.signature, firstShard: shard}
	a.assemblies[shard.Key.Leader] = append(assemblies, created)
	a.stats.Roots++
	return created
}

func (a *Assembler) decodeAssembly(target *assembly, shard *Shard) (Result, error) {
	data, root, err := a.decoder.decodeBodies(target.received, shard.TotalShards)
	if err == nil && root == shard.Root {
		a.finishAssembly(target, stateDecoded)
		a.stats.DecodedRoots++
		return Result{Verified: true, Data: data[:shard.DataLength:shard.DataLength]}, nil
	}
	a.finishAssembly(target, stateDiscarded)
	if err != nil {
		return Result{}, fmt.Errorf("decode %d of %d shards: %w", shard.DataShards, shard.TotalShards, err)
	}
	a.stats.InconsistentRoots++
	return Result{}, fmt.Errorf("%w: the shards of leader %d in round %d are not a code word", ErrInconsistent, shard.Key.Leader, shard.Key.Round)
}

func (a *Assembler) enforceByteLimits(leader chain.ValidatorIndex) {
	for a.pendingBytes[leader] > maxBytesPerLeader {
		a.evictOldest(int(leader))
	}
	if a.stats.PendingBytes > maxPendingBytes {
		a.evictDistant()
	}
	for a.stats.PendingBytes > maxPendingBytes {
		a.evictOldest(slices.Index(a.pendingBytes, slices.Max(a.pendingBytes)))
	}
}

func (a *Assembler) evictDistant() {
	for _, assemblies := range a.assemblies {
		for _, candidate := range assemblies {
			if candidate.key.Era == a.firstEra && candidate.key.Round-a.firstRound >= nearRounds {
				a.evictAssembly(candidate)
			}
		}
	}
}

// evictOldest requires that leader has pending bytes.
func (a *Assembler) evictOldest(leader int) {
	assemblies := a.assemblies[leader]
	a.evictAssembly(assemblies[slices.IndexFunc(assemblies, func(candidate *assembly) bool { return candidate.receivedBytes > 0 })])
}

func (a *Assembler) evictAssembly(target *assembly) {
	if target.state == stateCollecting {
		a.finishAssembly(target, stateDiscarded)
		a.stats.EvictedRoots++
	}
}

func (a *Assembler) finishAssembly(target *assembly, state assemblyState) {
	a.chargeBytes(target, -target.receivedBytes)
	target.firstShard, target.received, target.state = nil, nil, state
}

func (a *Assembler) chargeBytes(target *assembly, byteCount int) {
	target.receivedBytes += byteCount
	a.pendingBytes[target.key.Leader] += byteCount
	a.stats.PendingBytes += byteCount
}
