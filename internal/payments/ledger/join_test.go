package ledger

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/replica/application"
	"github.com/bulrush-network/bulrush/internal/testing/testkit"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// checkCounter counts signature checks.
type checkCounter struct{ checkCount int }

func (c *checkCounter) VerifyAll(checks []chain.SignatureCheck) bool {
	c.checkCount += len(checks)
	return testkit.Verifier{}.VerifyAll(checks)
}

// A node that joins the parts and one that fetches the whole payload must agree on its entries and on its signatures.
func TestJoinedPayloadEqualsItsDecodedBytes(t *testing.T) {
	h, random, counter := newRulesHarness(t, setFee(0)), rand.New(rand.NewPCG(1, 2)), new(checkCounter)
	h.config.Verifier = counter
	voidCount := 0
	for range 300 {
		var parts []application.Payload
		var partBytes, uncheckedCount int
		for range 1 + random.IntN(3) {
			transfers := make([]transfer.Transfer, random.IntN(4))
			for index := range transfers {
				expiry := []uint64{1, 2, transfer.MaxExpiry}[random.IntN(3)]
				transfers[index] = h.signTransfer(random.IntN(60), random.IntN(60), 1, expiry, func(t *transfer.Transfer) {
					t.MaxFee = []uint64{0, 1, transfer.MaxAmount}[random.IntN(3)]
				})
				if random.IntN(12) == 0 {
					transfers[index].Signature[0]++
				}
			}
			part, err := h.PrecheckPayload(buildTestPayload(t, h.Ledger, transfers...).GetBytes())
			testutil.RequireNoError(t, err)
			isChecked := random.IntN(2) == 0
			if isChecked {
				h.CheckSignatures(part)
			}
			if !isChecked || part.IsVoid() {
				uncheckedCount += len(transfers)
			}
			parts, partBytes = append(parts, part), partBytes+len(part.GetBytes())
		}
		joined, err := h.JoinPayloads(parts...)
		testutil.RequireNoError(t, err)
		decoded, err := h.PrecheckPayload(joined.GetBytes())
		testutil.RequireNoError(t, err)
		h.CheckSignatures(decoded)
		counter.checkCount = 0
		h.CheckSignatures(joined)
		if !slices.Equal(joined.(*Payload).entries, decoded.(*Payload).entries) || joined.IsVoid() != decoded.IsVoid() {
			t.Fatalf("joined payload is %+v, expected %+v", joined, decoded)
		}
		if counter.checkCount != uncheckedCount {
			t.Fatalf("%d signature checks after the join, expected the %d outside the valid parts", counter.checkCount, uncheckedCount)
		}
		if change := len(joined.GetBytes()) - partBytes; max(change, -change) > len(parts)*application.MaxJoinOverhead {
			t.Fatalf("the join changed the size of %d parts by %d bytes", len(parts), change)
		}
		if joined.IsVoid() {
			voidCount++
		}
	}
	if voidCount == 0 {
		t.Error("no joined payload had a wrong signature")
	}
}

func TestJoinRefusesWhatNoPayloadCanHold(t *testing.T) {
	h := newRulesHarness(t, setFee(0))
	part := buildTestPayload(t, h.Ledger, h.signTransfer(0, 1, 1, 1))
	_, err := h.JoinPayloads(part, buildTestPayload(t, h.Ledger, newSignedTransfer(0, 1, 300, 0)))
	requireErrorIs(t, err, chain.ErrInvalid)
	_, err = h.ValidatePart(buildTestPayload(t, h.Ledger, newSignedTransfer(0, 1, 300, 0)).GetBytes())
	requireErrorIs(t, err, chain.ErrInvalid)
	count := int(h.config.Network.Parameters.MaxPayloadBytes) / minEntrySize
	_, err = h.JoinPayloads(slices.Repeat([]application.Payload{part}, count)...)
	requireErrorIs(t, err, chain.ErrInvalid)
}
