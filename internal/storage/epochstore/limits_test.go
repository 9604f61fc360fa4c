package epochstore

import (
	"errors"
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/codec"
	"github.com/bulrush-network/bulrush/internal/chain/membership"
	"github.com/bulrush-network/bulrush/internal/storage"
	"github.com/bulrush-network/bulrush/internal/testing/memfs"
	"github.com/bulrush-network/bulrush/internal/testing/testkit"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// uncappedHeight is final at every threshold in the latest set.
const uncappedHeight = 1 << 30

func offerFullCertificate(t *testing.T, store *Store, network *chain.Network, era chain.Era, height chain.Height) {
	testutil.RequireNoError(t, store.OfferCertificate(certifyBlock(network, &chain.Block{Era: era, Height: height, Rules: chain.RulesVersion2}, 4).Certificate))
}

func checkCappedHeight(t *testing.T, store *Store, threshold chain.Percent, expected chain.Height) {
	t.Helper()
	var heights chain.FinalHeights
	heights.RaiseHeight(uncappedHeight, chain.MaxThreshold)
	if height := store.GetLimits().CapHeights(heights)[threshold]; height != expected {
		t.Errorf("the height at %d%% is %d, expected %d", threshold, height, expected)
	}
}

func decodeRecordTransition(t *testing.T, record []byte) *membership.Transition {
	reader := codec.NewReader(record)
	reader.ReadPrefixed(maxBlockSize)
	transition, err := membership.DecodeTransition(reader.ReadBytes(reader.Len()))
	testutil.RequireNoError(t, err)
	return transition
}

func TestThresholdAboveATransitionEndsAtItsLastCertificate(t *testing.T) {
	fileSystem := memfs.New(1)
	store := openStore(t, fileSystem)
	genesis := store.GetNetwork()
	offerFullCertificate(t, store, genesis, 0, 5)
	checkCappedHeight(t, store, 66, uncappedHeight)
	testutil.RequireNoError(t, store.AddRecord(buildReplacement(t, genesis, 3)))
	next := store.GetNetwork()
	offerFullCertificate(t, store, next, next.FirstEra+1, next.FirstHeight+9)
	fileSystem.Crash()
	for _, checked := range []*Store{store, openStore(t, fileSystem)} {
		checkCappedHeight(t, checked, 41, uncappedHeight)
		checkCappedHeight(t, checked, 42, 5)
		checkCappedHeight(t, checked, 66, 5)
	}

	offerFullCertificate(t, store, genesis, 0, 7)
	checkCappedHeight(t, store, 66, 7)
	fileSystem.Crash()
	checkCappedHeight(t, openStore(t, fileSystem), 66, 7)

	content, err := storage.ReadFile(fileSystem, store.getHeightsPath(0))
	testutil.RequireNoError(t, err)
	content[len(content)-5]++
	testutil.RequireNoError(t, storage.WriteFile(fileSystem, store.getHeightsPath(0), content))
	checkCappedHeight(t, openStore(t, fileSystem), 66, 0)
}

func TestOnlyAnAnchorWithTheStoredHashRemovesALimit(t *testing.T) {
	store := openStore(t, memfs.New(1))
	testutil.RequireNoError(t, store.AddRecord(buildReplacement(t, store.GetNetwork(), 3)))
	anchored := store.GetNetwork()
	for _, anchor := range []membership.Anchor{{Epoch: 1, Hash: chain.Hash{1}}, {Epoch: 2, Hash: anchored.EpochHash}} {
		if err := store.SetAnchor(anchor); (err != nil) != (anchor.Epoch == 1) {
			t.Errorf("the anchor of epoch %d gives %v, expected an error only for the stored epoch", anchor.Epoch, err)
		}
		checkCappedHeight(t, store, 66, 0)
	}
	testutil.RequireNoError(t, store.SetAnchor(membership.Anchor{Epoch: 1, Hash: anchored.EpochHash}))
	checkCappedHeight(t, store, 66, uncappedHeight)
	offerFullCertificate(t, store, anchored, anchored.FirstEra+1, anchored.FirstHeight)
	testutil.RequireNoError(t, store.AddRecord(buildReplacement(t, anchored, 3)))
	checkCappedHeight(t, store, 66, anchored.FirstHeight)
}

func TestEpochThatContradictsTheAnchorIsFatalAndNotStored(t *testing.T) {
	fileSystem := memfs.New(1)
	store := openStore(t, fileSystem)
	testutil.RequireNoError(t, store.SetAnchor(membership.Anchor{Hash: store.GetNetwork().GetEpochHash()}))
	testutil.RequireNoError(t, store.SetAnchor(membership.Anchor{Epoch: 1, Hash: chain.Hash{1}}))
	if err := store.AddRecord(buildReplacement(t, store.GetNetwork(), 3)); err == nil || errors.Is(err, chain.ErrInvalid) {
		t.Errorf("the record gives %v, expected a fatal error", err)
	}
	if epoch := openStore(t, fileSystem).GetNetwork().Epoch; epoch != 0 {
		t.Errorf("the stored epoch is %d, expected 0", epoch)
	}
}

func TestMissingHeightsAreRecoveredOnceFromValidCertificates(t *testing.T) {
	fileSystem := memfs.New(1)
	store := openStore(t, fileSystem)
	genesis := store.GetNetwork()
	testutil.RequireNoError(t, store.AddRecord(buildReplacement(t, genesis, 3)))
	certifyHeight := func(height chain.Height) *chain.Certificate {
		return certifyBlock(genesis, &chain.Block{Height: height, Rules: chain.RulesVersion2}, 4).Certificate
	}
	forged, callCount := certifyHeight(6), 0
	forged.Commit.Height++
	for range 2 {
		store = openStore(t, fileSystem)
		testutil.RequireNoError(t, store.RecoverHeights(testkit.Verifier{}, func(chain.HeightRange) ([]*chain.Certificate, error) {
			callCount++
			return []*chain.Certificate{forged, certifyHeight(5)}, nil
		}))
		checkCappedHeight(t, store, 66, 5)
		fileSystem.Crash()
	}
	if callCount != 1 {
		t.Errorf("two starts list the certificates %d times, expected 1", callCount)
	}
}

func TestOnlyAHeavierTransitionOfTheStoredBlockReplacesOne(t *testing.T) {
	fileSystem := memfs.New(1)
	store := openStore(t, fileSystem)
	genesis := store.GetNetwork()
	lightRecord, heavy := buildReplacement(t, genesis, 3), decodeRecordTransition(t, buildReplacement(t, genesis, 4))
	testutil.RequireNoError(t, store.AddRecord(lightRecord))

	otherBlock := *store.GetCheckpoint().Block
	otherBlock.Round++
	conflicting := &membership.Transition{Step: heavy.Step, Certificate: certifyBlock(genesis, &otherBlock, 4).Certificate.Append(nil)}
	if _, err := membership.NewVerifierHistory(genesis, membership.Anchor{}, testkit.Verifier{}).AddTransition(1, conflicting); err != nil {
		t.Fatalf("the transition with another block is invalid by itself: %v", err)
	}
	truncated := &membership.Transition{Step: heavy.Step, Certificate: heavy.Certificate[:len(heavy.Certificate)-1]}
	for index, invalid := range []struct {
		epoch      chain.Epoch
		transition *membership.Transition
	}{{0, heavy}, {2, heavy}, {1, conflicting}, {1, truncated}} {
		if isRaised, err := store.OfferTransition(invalid.epoch, invalid.transition); isRaised || !errors.Is(err, chain.ErrInvalid) {
			t.Errorf("transition %d gives %t and %v, expected chain.ErrInvalid", index, isRaised, err)
		}
	}
	checkCappedHeight(t, store, 66, 0)

	for index, transition := range []*membership.Transition{heavy, heavy, decodeRecordTransition(t, lightRecord)} {
		if isRaised, err := store.OfferTransition(1, transition); err != nil || isRaised != (index == 0) {
			t.Errorf("transition %d gives %t and %v, expected only the first to be raised", index, isRaised, err)
		}
	}
	checkCappedHeight(t, store, 66, uncappedHeight)
	fileSystem.Crash()
	checkCappedHeight(t, openStore(t, fileSystem), 66, uncappedHeight)
}

func TestSignersOfTwoLightTransitionsAreMerged(t *testing.T) {
	fileSystem := memfs.New(1)
	store := openStore(t, fileSystem)
	genesis := store.GetNetwork()
	offered := decodeRecordTransition(t, buildReplacement(t, genesis, 4))
	certificate := chain.ReadCertificate(codec.NewReader(offered.Certificate), genesis)
	certificate.Headers = certificate.Headers[1:]
	testutil.RequireNoError(t, store.AddRecord(buildReplacement(t, genesis, 3)))
	for _, isValid := range []bool{false, true} {
		certificate.Headers[2].Signature[0] ^= 1
		offered.Certificate = certificate.Append(nil)
		if isRaised, err := store.OfferTransition(1, offered); isRaised != isValid || errors.Is(err, chain.ErrInvalid) == isValid {
			t.Errorf("a fourth signature whose validity is %t gives %t and %v", isValid, isRaised, err)
		}
	}
	fileSystem.Crash()
	checkCappedHeight(t, openStore(t, fileSystem), 66, uncappedHeight)
}

func FuzzDecodeHeights(f *testing.F) {
	network := newGenesis()
	f.Add(encodeHeights(network, &chain.FinalHeights{9, 9, 3}))
	f.Fuzz(func(t *testing.T, content []byte) {
		if heights := decodeHeights(network, content); heights != (chain.FinalHeights{}) && string(encodeHeights(network, &heights)) != string(content) {
			t.Error("accepted content is not canonical")
		}
	})
}
