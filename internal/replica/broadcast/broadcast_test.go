package broadcast

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/crypto/keys"
	"github.com/bulrush-network/bulrush/internal/crypto/sigverify"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
)

const testKind = 7

var testKey = Key{Era: 3, Round: 9, Leader: 0}

// fixture is a network of 70 validators and an assembler that counts its signature checks.
type fixture struct {
	testing.TB
	network    *chain.Network
	signers    []*keys.PrivateKey
	assembler  *Assembler
	checkCount int
}

func newFixture(t testing.TB) *fixture {
	f := &fixture{TB: t}
	var publicKeys []chain.PublicKey
	for index := range 70 {
		f.signers = append(f.signers, keys.FromSeed([32]byte{byte(index)}))
		publicKeys = append(publicKeys, f.signers[index].GetPublicKey())
	}
	validators, err := chain.NewValidatorSet(publicKeys, slices.Repeat([]chain.Weight{1}, len(publicKeys)))
	if err != nil {
		t.Fatal(err)
	}
	f.network = &chain.Network{ChainID: chain.Hash{1}, Validators: validators}
	f.assembler = NewAssembler(f.network, f)
	return f
}

func (f *fixture) VerifyAll(checks []chain.SignatureCheck) bool {
	f.checkCount += len(checks)
	return sigverify.New().VerifyAll(checks)
}

func makeRelays(count int) (relays []chain.ValidatorIndex) {
	for index := range count {
		relays = append(relays, chain.ValidatorIndex(index+1))
	}
	return relays
}

func makeData(size int, seed byte) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(data)
	return data
}

func (f *fixture) encodeData(key Key, data []byte, dataShards, totalShards int) [][]byte {
	f.Helper()
	return f.encodeForGroups(key, data, dataShards, totalShards, 1)
}

func (f *fixture) encodeForGroups(key Key, data []byte, dataShards, totalShards, groupCount int) [][]byte {
	f.Helper()
	messages, err := Encode(f.network, f.signers[key.Leader], key, data, dataShards, totalShards, makeRelays(groupCount*totalShards), testKind)
	if err != nil {
		f.Fatal(err)
	}
	return messages
}

func getFirstRelay(shard *Shard) chain.ValidatorIndex {
	return chain.ValidatorIndex(binary.BigEndian.Uint16(shard.encodedRelays[2*shard.Index:]))
}

// addMessage delivers message from its leader or from its relay of the first group.
func (f *fixture) addMessage(message []byte, fromLeader bool) (Result, error) {
	shard, err := DecodeShard(f.network, message)
	if err != nil {
		return Result{}, err
	}
	if fromLeader {
		return f.assembler.Add(shard, shard.Key.Leader)
	}
	return f.assembler.Add(shard, getFirstRelay(shard))
}

func (f *fixture) expectResult(message []byte, fromLeader, verified bool, data []byte) {
	f.Helper()
	result, err := f.addMessage(message, fromLeader)
	if err != nil || result.Verified != verified || (result.Data == nil) != (data == nil) || !bytes.Equal(result.Data, data) {
		f.Fatalf("verified %t with %d bytes and error %v, expected %t with %d bytes", result.Verified, len(result.Data), err, verified, len(data))
	}
}

func TestAnySubsetDecodesOnce(t *testing.T) {
	f, random := newFixture(t), rand.New(rand.NewPCG(1, 1))
	sizes := []int{0, 1, 63, 64, 65, 1000, 70_000, 200_001}
	for round := range 300 {
		totalShards := 1 + random.IntN(MaxShards)
		dataShards := 1 + random.IntN(totalShards)
		data := makeData(sizes[round%len(sizes)], byte(round))
		messages := f.encodeData(Key{Round: chain.Round(round)}, data, dataShards, totalShards)
		for position, index := range random.Perm(totalShards) {
			var expected []byte
			if position == dataShards-1 {
				expected = data
			}
			f.expectResult(messages[index], false, position < dataShards, expected)
			f.expectResult(messages[index], false, false, nil)
		}
		if stats := f.assembler.GetStats(); f.checkCount != round+1 || stats.PendingBytes != 0 || len(f.assembler.decoder.coders) > maxCachedCoders {
			t.Fatalf("round %d: %d signature checks, %d coders, stats %+v", round, f.checkCount, len(f.assembler.decoder.coders), stats)
		}
	}
}

func TestLargestDataDecodes(t *testing.T) {
	f, data := newFixture(t), makeData(transport.MaxMessageSize, 0)
	messages := f.encodeData(testKey, data, 2, 4)
	f.expectResult(messages[3], false, true, nil)
	f.expectResult(messages[2], false, true, data)
}

func TestGoldenVector(t *testing.T) {
	messages := newFixture(t).encodeData(testKey, []byte("coded broadcast"), 2, 3)
	const expectedPrefix = "07" + "02" + "0000000000000003" + "00000009" + "0000" + "0000000f" + "02" + "03" + "01" + "000100020003"
	if actual := hex.EncodeToString(messages[2]); !strings.HasPrefix(actual, expectedPrefix) {
		t.Errorf("message is %s, expected prefix %s", actual, expectedPrefix)
	}
	const expectedDigest = "2f0f63da8b0fc137161d5a91fbb9ed4cb3e8b825cd37580fb4fc8d8578e8a280"
	if actual := chain.Hash(sha256.Sum256(bytes.Join(messages, nil))).String(); actual != expectedDigest {
		t.Errorf("digest of the messages is %s, expected %s", actual, expectedDigest)
	}
}

func TestRelayVerifiesItsShardAfterDecoding(t *testing.T) {
	f, data := newFixture(t), makeData(100, 0)
	messages := f.encodeData(testKey, data, 1, 3)
	f.expectResult(messages[0], false, true, data)
	f.expectResult(messages[1], true, true, nil)
	f.expectResult(messages[1], true, false, nil)
}

func TestGroupsShareShards(t *testing.T) {
	f, data := newFixture(t), makeData(100, 0)
	messages := f.encodeForGroups(testKey, data, 2, 3, 4)
	shard, err := DecodeShard(f.network, messages[1])
	if err != nil || len(messages) != 3 {
		t.Fatalf("%d messages, error %v", len(messages), err)
	}
	for position, relay := range makeRelays(12) {
		found := shard.IsRelay(relay)
		if found != (position%3 == 1) || (found && shard.GetRelay(1, chain.ValidatorIndex(position/3)) != relay) {
			t.Fatalf("relay %d has the wrong group, found %t", relay, found)
		}
		result, err := f.assembler.Add(shard, relay)
		if errors.Is(err, ErrInvalidShard) == found || result.Verified != (position == 1) || result.Data != nil {
			t.Fatalf("relay %d: result %+v, error %v", relay, result, err)
		}
	}
	// The leader's copy of a known index is verified once, and is no second data shard.
	f.expectResult(messages[1], true, true, nil)
	f.expectResult(messages[1], true, false, nil)
	f.expectResult(messages[2], false, true, data)
}

func TestEveryModifiedByteIsRejected(t *testing.T) {
	for _, isRootKnown := range []bool{false, true} {
		f, data := newFixture(t), makeData(90, 0)
		messages := f.encodeData(testKey, data, 3, 5)
		if isRootKnown {
			f.expectResult(messages[4], false, true, nil)
		}
		for offset := range messages[0] {
			modified := bytes.Clone(messages[0])
			modified[offset] ^= 1
			if _, err := f.addMessage(modified, true); !errors.Is(err, ErrInvalidShard) {
				t.Fatalf("modified byte %d: error %v", offset, err)
			}
			if _, err := DecodeShard(f.network, messages[0][:offset]); !errors.Is(err, ErrInvalidShard) {
				t.Fatalf("truncated to %d bytes: error %v", offset, err)
			}
		}
		f.expectResult(messages[0], true, true, nil)
	}
}

func TestWrongSenderAndChainAreRejected(t *testing.T) {
	f := newFixture(t)
	shard, err := DecodeShard(f.network, f.encodeData(testKey, []byte{1}, 1, 2)[0])
	if err != nil {
		t.Fatal(err)
	}
	if _, err := f.assembler.Add(shard, 2); !errors.Is(err, ErrInvalidShard) {
		t.Errorf("wrong sender: error %v", err)
	}
	f.network.ChainID[0]++
	if _, err := f.assembler.Add(shard, getFirstRelay(shard)); !errors.Is(err, ErrInvalidShard) {
		t.Errorf("wrong chain: error %v", err)
	}
}

func TestInconsistentCodeWordFailsForEverySubset(t *testing.T) {
	const totalShards = 5
	f := newFixture(t)
	for dataShards := 1; dataShards < totalShards; dataShards++ {
		var bodies [][]byte
		var leaves []chain.Hash
		for _, message := range f.encodeData(testKey, makeData(120, 0), dataShards, totalShards) {
			bodies = append(bodies, message[getBodyOffset(totalShards, totalShards):])
		}
		bodies[3][0] ^= 1
		for _, body := range bodies {
			leaves = append(leaves, hashBody(body))
		}
		tree := buildTree(leaves)
		header := appendHeader(nil, testKind, testKey, 120, dataShards, totalShards, makeRelays(totalShards), tree.getRoot())
		signature := f.signers[0].Sign(buildSigningMessage(f.network, header))
		for seed := range uint64(30) {
			f.assembler = NewAssembler(f.network, f)
			for position, index := range rand.New(rand.NewPCG(seed, 0)).Perm(totalShards) {
				result, err := f.addMessage(slices.Concat(header, signature[:], []byte{byte(index)}, tree.appendProof(nil, index), bodies[index]), false)
				if result.Data != nil || errors.Is(err, ErrInvalidShard) || errors.Is(err, ErrInconsistent) != (position == dataShards-1) {
					t.Fatalf("%d data shards, position %d: %d bytes, error %v", dataShards, position, len(result.Data), err)
				}
			}
		}
	}
}

func TestEquivocatingLeaderGetsOneRootPerSender(t *testing.T) {
	f := newFixture(t)
	for variant := range 1000 {
		messages := f.encodeData(testKey, fmt.Append(nil, variant), 2, 4)
		f.expectResult(messages[0], true, variant == 0, nil)
		f.expectResult(messages[1], false, variant == 0, map[int][]byte{0: []byte("0")}[variant])
	}
	if f.checkCount != 1 || f.assembler.GetStats().Roots != 1 {
		t.Fatalf("%d signature checks, stats %+v", f.checkCount, f.assembler.GetStats())
	}
	data := makeData(50, 0)
	messages := f.encodeData(testKey, data, 2, 4)
	f.expectResult(messages[2], false, true, nil)
	f.expectResult(messages[3], false, true, data)
}

func TestHostileLeadersCannotEvictHonestShards(t *testing.T) {
	f, data := newFixture(t), makeData(500_000, 0)
	honest := f.encodeData(testKey, data, 2, 3)
	f.expectResult(honest[0], false, true, nil)
	large := make([]byte, 3<<20)
	for leader := chain.ValidatorIndex(10); leader < 18; leader++ {
		for round := range chain.Round(7) {
			f.expectResult(f.encodeData(Key{Era: 3, Round: round, Leader: leader}, large, 2, 2)[0], false, true, nil)
			if total := f.assembler.GetStats().PendingBytes; total > maxPendingBytes || f.assembler.pendingBytes[leader] > maxBytesPerLeader {
				t.Fatalf("%d pending bytes, %d of leader %d", total, f.assembler.pendingBytes[leader], leader)
			}
		}
	}
	for round := range chain.Round(2 * maxRootsPerLeader) {
		f.expectResult(f.encodeData(Key{Era: 3, Round: round, Leader: 20}, data[:10], 2, 2)[0], false, true, nil)
	}
	if stats := f.assembler.GetStats(); stats.EvictedRoots < maxRootsPerLeader+8*2 || stats.Roots != 1+8*7+maxRootsPerLeader {
		t.Fatalf("stats %+v", stats)
	}
	f.expectResult(honest[2], false, true, data)
	f.assembler.Prune(4, 0)
	if stats := f.assembler.GetStats(); stats.PendingBytes != 0 || stats.Roots != 0 {
		t.Fatalf("stats after pruning %+v", stats)
	}
}

// Each of many hostile leaders holds fewer bytes than the honest one, and pruning does not reach their rounds.
func TestShardsOfDistantRoundsCannotEvictALargeBroadcast(t *testing.T) {
	f, data := newFixture(t), makeData(1400<<10, 0)
	f.assembler.Prune(testKey.Era, testKey.Round-4)
	for leader := chain.ValidatorIndex(10); leader < 70; leader++ {
		f.expectResult(f.encodeData(Key{Era: 3, Round: 1000, Leader: leader}, make([]byte, 1630<<10), 2, 2)[0], false, true, nil)
	}
	honest := f.encodeData(testKey, data, 14, 21)
	for _, message := range honest[:13] {
		f.expectResult(message, false, true, nil)
	}
	f.expectResult(honest[13], false, true, data)
}

func TestPruneDropsOnlyEarlierRounds(t *testing.T) {
	f, data := newFixture(t), makeData(50, 0)
	earlier, current := f.encodeData(Key{Era: 3, Round: 8}, data, 2, 2), f.encodeData(testKey, data, 2, 2)
	f.expectResult(earlier[0], false, true, nil)
	f.expectResult(current[0], false, true, nil)
	f.assembler.Prune(3, 9)
	f.assembler.Prune(2, 100)
	f.expectResult(earlier[1], false, false, nil)
	f.expectResult(current[1], false, true, data)
}

func TestEncodeRejectsBadShapes(t *testing.T) {
	f := newFixture(t)
	for _, test := range []struct {
		size, dataShards int
		relays           []chain.ValidatorIndex
		expected         string
	}{
		{1, 0, makeRelays(2), "0 data shards"},
		{1, 3, makeRelays(2), "3 data shards of 2"},
		{1, 1, makeRelays(65), "of 65"},
		{1, 1, []chain.ValidatorIndex{70}, "relay 70"},
		{1, 1, []chain.ValidatorIndex{0, 0, 5, 5}, "relay 5 has more than one"},
		{transport.MaxMessageSize + 1, 2, makeRelays(2), "data length"},
		{transport.MaxMessageSize, 1, makeRelays(2), "shard message"},
		{transport.MaxMessageSize, 2, makeRelays(9), "coded bytes"},
	} {
		_, err := Encode(f.network, f.signers[0], testKey, make([]byte, test.size), test.dataShards, len(test.relays), test.relays, testKind)
		if err == nil || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("error %v, expected %q", err, test.expected)
		}
	}
	for _, relayCount := range []int{0, 3, MaxRelays + 2} {
		_, err := Encode(f.network, f.signers[0], testKey, nil, 1, 2, make([]chain.ValidatorIndex, relayCount), testKind)
		if err == nil || !strings.Contains(err.Error(), "multiple of 2 shards") {
			t.Errorf("%d relays: error %v", relayCount, err)
		}
	}
}

func FuzzAddShard(fuzz *testing.F) {
	f, data := newFixture(fuzz), makeData(40, 0)
	for _, message := range slices.Concat(f.encodeData(testKey, data, 1, 3), f.encodeForGroups(testKey, data, 2, 5, 3)) {
		fuzz.Add(message)
	}
	fuzz.Fuzz(func(t *testing.T, message []byte) {
		f.assembler = NewAssembler(f.network, f)
		result, err := f.addMessage(message, false)
		if (err != nil && !errors.Is(err, ErrInvalidShard)) || (result.Data != nil && !bytes.Equal(result.Data, data)) {
			t.Fatalf("data %x, error %v", result.Data, err)
		}
	})
}

func BenchmarkBroadcast(b *testing.B) {
	for _, shape := range [][4]int{{70_000, 4, 7, 5}, {300_000, 8, 12, 4}, {700_000, 14, 21, 3}} {
		f, data := newFixture(b), makeData(shape[0], 0)
		name := fmt.Sprintf("%dKB-%dof%d", shape[0]/1000, shape[1], shape[2])
		b.Run("encode/"+name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				f.encodeForGroups(testKey, data, shape[1], shape[2], shape[3])
			}
		})
		b.Run("assemble/"+name, func(b *testing.B) {
			messages, random := f.encodeForGroups(testKey, data, shape[1], shape[2], shape[3]), rand.New(rand.NewPCG(1, 1))
			b.ReportAllocs()
			for b.Loop() {
				f.assembler.assemblies[0] = nil
				for _, index := range random.Perm(len(messages)) {
					if _, err := f.addMessage(messages[index], false); err != nil {
						b.Fatal(err)
					}
				}
			}
		})
	}
}
