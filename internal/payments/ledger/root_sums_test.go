package ledger

import (
	"encoding/binary"
	"slices"
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/crypto/keys"
	"github.com/bulrush-network/bulrush/internal/crypto/sigverify"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/testing/testkit"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// sumRecorder makes root sums of zeros, and records the arguments of the last verification.
type sumRecorder struct{ checkCount, sumBytes int }

func (r *sumRecorder) VerifyAll(checks []chain.SignatureCheck) bool {
	return r.VerifyWithRootSums(checks, nil)
}

func (r *sumRecorder) VerifyWithRootSums(checks []chain.SignatureCheck, rootSums []byte) bool {
	r.checkCount, r.sumBytes = len(checks), len(rootSums)
	return testkit.Verifier{}.VerifyAll(checks)
}

func (*sumRecorder) AppendRootSums(buffer []byte, _ []chain.SignatureCheck, maxBlockCount int) []byte {
	return append(buffer, make([]byte, maxBlockCount*sigverify.RootSumBlockBytes)...)
}

func (h *rulesHarness) signTransfers(count int) (transfers []transfer.Transfer) {
	for index := range count {
		transfers = append(transfers, h.signTransfer(index%50, 51, 1, startSecond+30))
	}
	return transfers
}

func TestRootSumsNeedRulesVersion3AndSpace(t *testing.T) {
	h := newRulesHarness(t, setFee(0))
	h.config.Verifier = new(sumRecorder)
	transfers := h.signTransfers(minSummedEntries)
	plain := buildTestPayload(t, h.Ledger, transfers...)
	plainSize := len(plain.encoded)
	for _, test := range []struct {
		rules                      chain.RulesVersion
		maxBytes, expectedSumBytes int
	}{
		{chain.RulesVersion2, chain.MaxPayloadLimit, 0}, {chain.RulesVersion3, chain.MaxPayloadLimit, 3 * 512},
		{chain.RulesVersion3, plainSize, 0}, {chain.RulesVersion3, plainSize + 513, 0}, {chain.RulesVersion3, plainSize + 514, 512},
	} {
		built := buildTestPayload(t, h.Ledger, transfers...)
		h.AddCheckHints(built, test.rules, test.maxBytes)
		decoded, err := h.decodePayload(built.encoded, true)
		testutil.RequireNoError(t, err)
		if len(decoded.getRootSums()) != test.expectedSumBytes || len(built.encoded) > test.maxBytes || decoded.GetSizeWithoutRootSums() != plainSize ||
			(decoded.GetMinRulesVersion() == chain.RulesVersion3) != (test.expectedSumBytes != 0) || !slices.Equal(decoded.entries, plain.entries) {
			t.Errorf("%+v: the payload has %d bytes with %d of sums, and needs rules version %d",
				test, len(built.encoded), len(decoded.getRootSums()), decoded.GetMinRulesVersion())
		}
	}
}

func TestMalformedRootSumsAreInvalid(t *testing.T) {
	h := newRulesHarness(t, setFee(0))
	plain := buildTestPayload(t, h.Ledger, h.signTransfers(64)...).encoded
	for blockCount, isValid := range []bool{false, true, true, false} {
		header := binary.BigEndian.AppendUint16([]byte{summedPayloadVersion, 0, 64}, uint16(blockCount))
		encoded := slices.Concat(header, make([]byte, blockCount*sigverify.RootSumBlockBytes), plain[payloadHeaderSize:])
		if _, err := h.ValidatePayload(encoded); (err == nil) != isValid {
			t.Errorf("%d blocks for 64 entries: the error is %v", blockCount, err)
		}
		_, err := h.ValidatePart(encoded)
		requireErrorIs(t, err, chain.ErrInvalid)
		for size := 1; size < len(encoded); size += 1 + size/8 {
			_, err := h.ValidatePayload(encoded[:size])
			requireErrorIs(t, err, chain.ErrInvalid)
		}
	}
}

func TestRootSumsAreUnusedIfThePoolHasCheckedManyEntries(t *testing.T) {
	h, recorder := newRulesHarness(t, setFee(0)), new(sumRecorder)
	h.config.Verifier = recorder
	built := buildTestPayload(t, h.Ledger, h.signTransfers(100)...)
	h.AddCheckHints(built, chain.RulesVersion3, chain.MaxPayloadLimit)
	for verifiedCount, expected := range map[int]sumRecorder{0: {100, 3 * 512}, 29: {100, 3 * 512}, 30: {70, 0}} {
		h.SetVerifiedFunc(func([]Entry) []bool {
			return append(slices.Repeat([]bool{true}, verifiedCount), make([]bool, 100-verifiedCount)...)
		})
		if _, err := h.ValidatePayload(built.encoded); err != nil || *recorder != expected {
			t.Errorf("%d checked entries: the verification is %+v with the error %v, expected %+v", verifiedCount, *recorder, err, expected)
		}
	}
}

// Nodes with and without vector instructions must agree, whatever the leader has put into the sums.
func TestRootSumsChangeNoPayloadVerdict(t *testing.T) {
	h := newRulesHarness(t, setFee(0))
	transfers := h.signTransfers(150)
	for index := range transfers {
		key := keys.FromSeed([32]byte{byte(index % 100)})
		transfers[index].Sender = key.GetPublicKey()
		transfers[index].Sign(h.config.Network.ChainID, key)
	}
	built := buildTestPayload(t, h.Ledger, transfers...)
	h.config.Verifier = sigverify.New()
	h.AddCheckHints(built, chain.RulesVersion3, chain.MaxPayloadLimit)
	if hasKernels := sigverify.GetImplementationName() != "portable"; hasKernels != (built.getRootSums() != nil) {
		t.Fatalf("the verifier %s made %d bytes of sums", sigverify.GetImplementationName(), len(built.getRootSums()))
	}
	for _, h.config.Verifier = range []chain.Verifier{sigverify.New(), sigverify.NewPortable()} {
		changed := &Payload{encoded: slices.Clone(built.encoded)}
		for range 2 {
			_, err := h.ValidatePayload(changed.encoded)
			testutil.RequireNoError(t, err)
			forged := slices.Clone(changed.encoded)
			forged[len(forged)-32] ^= 1
			_, err = h.ValidatePayload(forged)
			requireErrorIs(t, err, chain.ErrInvalid)
			slices.Reverse(changed.getRootSums())
		}
	}
}
