package epochstore

import (
	"bytes"
	"errors"
	"strings"
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/membership"
	"github.com/bulrush-network/bulrush/internal/chain/membership/membershiptest"
	"github.com/bulrush-network/bulrush/internal/storage"
	"github.com/bulrush-network/bulrush/internal/testing/memfs"
	"github.com/bulrush-network/bulrush/internal/testing/testkit"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

const directory = "epochs"

func newGenesis() *chain.Network {
	parameters := chain.GetDefaultParameters()
	parameters.ChurnPercent = 100
	network, _ := testkit.NewNetwork([]chain.Weight{1, 1, 1, 1}, parameters)
	return membershiptest.AddGovernance(network).Network
}

func openStore(t testing.TB, fileSystem storage.FS) *Store {
	store, err := Open(fileSystem, directory, newGenesis(), testkit.Verifier{})
	testutil.RequireNoError(t, err)
	return store
}

// certifyBlock returns the checkpoint of block, which the first signerCount validators of network sign.
func certifyBlock(network *chain.Network, block *chain.Block, signerCount int) *chain.Checkpoint {
	commit := network.BeginCommit(&chain.Commit{}, block.Seal())
	return &chain.Checkpoint{Block: block, Certificate: testkit.NewCertificate(network, block.Era, commit, signerCount)}
}

// buildReplacement returns the record of the epoch after network, in which validator 0 has a new key.
func buildReplacement(t testing.TB, network *chain.Network, signerCount int) []byte {
	state := membership.GetState(network)
	action := membership.Action{Kind: membership.ReinstateValidator, Name: "v0", Key: membershiptest.DeriveKey("next", int(network.Epoch))}
	changes := []*membership.Change{membershiptest.BuildChange(state, action)}
	context := membershiptest.BuildContext(state, testkit.StartTime+chain.Timestamp(network.Epoch)*1e8)
	next, err := state.Apply(changes, context)
	testutil.RequireNoError(t, err)
	return BuildRecord(next, certifyBlock(network, &chain.Block{
		Era: context.Era, Height: context.Height, Time: context.Time, Rules: chain.RulesVersion2, Changes: membership.EncodeChanges(changes),
		NextEpochHash: next.Network.EpochHash, NextStandings: make([]chain.Standing, 4), NextLeases: make([]chain.Lease, 4),
	}, signerCount))
}

func TestEpochsSurviveAPowerLossAndReachEarlierNetworks(t *testing.T) {
	fileSystem := memfs.New(1)
	store := openStore(t, fileSystem)
	genesis := store.GetNetwork()
	for range 3 {
		testutil.RequireNoError(t, store.AddRecord(buildReplacement(t, store.GetNetwork(), 3)))
	}
	fileSystem.Crash()
	reopened, latest := openStore(t, fileSystem), genesis.GetLatest()
	if latest.Epoch != 3 || reopened.GetNetwork().EpochHash != latest.EpochHash || reopened.GetCheckpoint().Block.Height+1 != latest.FirstHeight {
		t.Errorf("the genesis leads to epoch %d and the files to epoch %d, expected 3 with its checkpoint", latest.Epoch, reopened.GetNetwork().Epoch)
	}
	if !bytes.Equal(reopened.GetRecord(2), store.GetRecord(2)) || store.GetRecord(0) != nil || store.GetRecord(4) != nil {
		t.Error("expected equal records of epoch 2, and none of the epochs 0 and 4")
	}
	if err := reopened.CheckCommit(&chain.Commit{Epoch: 4}); err == nil || !strings.Contains(err.Error(), Repair) {
		t.Errorf("a commit of epoch 4 gives %v, expected the repair", err)
	}
}

func TestInvalidRecordChangesNothing(t *testing.T) {
	fileSystem := memfs.New(1)
	store := openStore(t, fileSystem)
	valid := buildReplacement(t, store.GetNetwork(), 3)
	invalid := [][]byte{nil, valid[:len(valid)-1], buildReplacement(t, store.GetNetwork(), 2)}
	for offset := range valid {
		invalid = append(invalid, bytes.Clone(valid))
		invalid[len(invalid)-1][offset] ^= 1
	}
	for index, record := range invalid {
		if err := store.AddRecord(record); !errors.Is(err, chain.ErrInvalid) || store.GetNetwork().Epoch != 0 {
			t.Fatalf("record %d gives %v and epoch %d, expected chain.ErrInvalid and 0", index, err, store.GetNetwork().Epoch)
		}
	}
	testutil.RequireNoError(t, store.AddRecord(valid))
	if err := store.AddRecord(valid); !errors.Is(err, chain.ErrInvalid) {
		t.Errorf("a repeated record gives %v, expected chain.ErrInvalid", err)
	}
	testutil.RequireNoError(t, storage.WriteFile(fileSystem, store.getPath(1), invalid[len(invalid)-1]))
	if _, err := Open(fileSystem, directory, newGenesis(), testkit.Verifier{}); err == nil || !strings.Contains(err.Error(), store.getPath(1)) {
		t.Errorf("a damaged file gives %v, expected an error that names it", err)
	}
}

func TestOnlyTheSetOfABlocksEpochCertifiesIt(t *testing.T) {
	store := openStore(t, memfs.New(1))
	retired := new(*store.GetNetwork())
	retired.Latest = nil
	testutil.RequireNoError(t, store.AddRecord(buildReplacement(t, store.GetNetwork(), 4)))
	current := store.GetNetwork()
	certify := func(signers *chain.Network, era chain.Era, height chain.Height) *chain.Certificate {
		return certifyBlock(signers, &chain.Block{Era: era, Height: height, Rules: chain.RulesVersion2}, 4).Certificate
	}
	for name, testCase := range map[string]struct {
		verifier    *chain.Network
		certificate *chain.Certificate
		expected    error
	}{
		"old block":                        {current, certify(retired, 0, 5), nil},
		"new block":                        {current, certify(current, current.FirstEra, current.FirstHeight), nil},
		"retired set above its last block": {current, certify(retired, 0, current.FirstHeight), chain.ErrInvalid},
		"retired set in a later era":       {current, certify(retired, current.FirstEra, 5), chain.ErrInvalid},
		"last block without the change":    {current, certify(retired, current.FirstEra-1, current.FirstHeight-1), chain.ErrInvalid},
		"new block before the transition":  {retired, certify(current, current.FirstEra, current.FirstHeight), chain.ErrLaterEpoch},
		"last block before the transition": {retired, store.GetCheckpoint().Certificate, chain.ErrLaterEpoch},
		"last block after the transition":  {current, store.GetCheckpoint().Certificate, nil},
	} {
		if err := testCase.verifier.VerifyCertificate(testCase.certificate, testkit.Verifier{}); !errors.Is(err, testCase.expected) {
			t.Errorf("%s: got %v, expected %v", name, err, testCase.expected)
		}
	}
}

func FuzzAddRecord(f *testing.F) {
	f.Add(buildReplacement(f, newGenesis(), 3))
	f.Fuzz(func(t *testing.T, record []byte) {
		store := openStore(t, memfs.New(1))
		if err := store.AddRecord(record); err == nil && !bytes.Equal(store.GetRecord(1), record) {
			t.Error("an accepted record is not canonical")
		} else if err != nil && !errors.Is(err, chain.ErrInvalid) {
			t.Errorf("got %v, expected chain.ErrInvalid", err)
		}
	})
}
