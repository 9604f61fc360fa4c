package ledger

import (
	"slices"
	"strings"
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/testing/testkit"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
	"github.com/bulrush-network/bulrush/types"
)

func TestValidatePayloadRejectsEveryChangeAndTruncation(t *testing.T) {
	h := newRulesHarness(t, setFee(0))
	largest := h.signTransfer(50, 51, transfer.MaxAmount, transfer.MaxExpiry, func(t *transfer.Transfer) {
		t.MaxFee = transfer.MaxAmount
		t.Reference, _ = types.NewReference(strings.Repeat("x", types.MaxReferenceSize))
	})
	built := buildTestPayload(t, h.Ledger, h.signTransfer(0, 1, 1, 1), largest)
	checkPayloadEncoding(t, h.Ledger, built, 2+transfer.MinBodySize+MaxEntrySize)

	const maxNonceEntrySize = 146
	built = buildTestPayload(t, h.Ledger, newSignedTransfer(0, 1, 300, 0), newSignedTransfer(50, 51, transfer.MaxAmount, transfer.MaxNonce))
	checkPayloadEncoding(t, h.Ledger, built, minEntrySize+1+maxNonceEntrySize)
}

func checkPayloadEncoding(t *testing.T, l *Ledger, built *Payload, entriesSize int) {
	t.Helper()
	encoded := built.GetBytes()
	if expected := payloadHeaderSize + entriesSize; len(encoded) != expected {
		t.Fatalf("payload has %d bytes, expected %d", len(encoded), expected)
	}
	validated, err := l.ValidatePayload(encoded)
	if err != nil || !slices.Equal(validated.(*Payload).GetEntries(), built.GetEntries()) {
		t.Fatalf("validated payload is %+v with error %v, expected %+v", validated, err, built)
	}
	for offset := range encoded {
		changed := slices.Clone(encoded)
		changed[offset] ^= 1
		for _, invalid := range [][]byte{changed, encoded[:max(1, offset)], append(slices.Clone(encoded), 0), {payloadVersion, 0, 0}} {
			_, err := l.ValidatePayload(invalid)
			requireErrorIs(t, err, chain.ErrInvalid)
		}
	}
}

func TestAccountIndexIsValidOnlyAfterCheckpoint(t *testing.T) {
	ahead, behind := openNewLedger(t), openNewLedger(t)
	creation, spending := buildTestPayload(t, ahead, newSignedTransfer(0, 50, 5000, 0)), newSignedTransfer(50, 0, 1, 0)
	executePayload := func(l *Ledger, payload *Payload, isLastOfEra bool) {
		_, _, err := l.Execute(testkit.NewBlock(l.config.Network, l.GetLastCommit(), 0, payload.GetBytes(), isLastOfEra), payload)
		testutil.RequireNoError(t, err)
	}
	executePayload(ahead, creation, false)
	byAddress := buildTestPayload(t, ahead, spending).GetBytes()
	_, err := behind.ValidatePayload(byAddress)
	testutil.RequireNoError(t, err)

	executePayload(behind, creation, false)
	executePayload(ahead, &Payload{}, true)
	byIndex := buildTestPayload(t, ahead, spending).GetBytes()
	_, err = behind.ValidatePayload(byIndex)
	requireErrorIs(t, err, chain.ErrInvalid)
	executePayload(behind, &Payload{}, true)
	for _, encoded := range [][]byte{byAddress, byIndex} {
		_, err = behind.ValidatePayload(encoded)
		testutil.RequireNoError(t, err)
	}
}

func TestReleasedEntriesDoNotAffectLaterPayloads(t *testing.T) {
	l := openNewLedger(t)
	for round := range 6 {
		// Odd rounds spell out the addresses, and even rounds use indexes.
		signed := newSignedTransfer(50*(round%2), 1+50*(round%2), uint64(round), uint64(round))
		built := buildTestPayload(t, l, slices.Repeat([]transfer.Transfer{signed}, minRecycledEntries+10-round)...)
		expected := slices.Clone(built.GetEntries())
		validated, err := l.ValidatePayload(built.GetBytes())
		testutil.RequireNoError(t, err)
		payload := validated.(*Payload)
		if !slices.Equal(payload.GetEntries(), expected) || !slices.Equal(built.GetEntries(), expected) {
			t.Fatalf("round %d: decoded entries differ from the built ones", round)
		}
		payload.Release()
		if _, _, err := l.Execute(testkit.NewBlock(l.config.Network, l.GetLastCommit(), 0, payload.GetBytes(), false), payload); err == nil {
			t.Fatal("a released payload was executed")
		}
	}
}

func TestBuilderRespectsLimits(t *testing.T) {
	l, signed := openNewLedger(t), newSignedTransfer(0, 1, 1, 0)
	builder := l.NewPayloadBuilder(payloadHeaderSize+2*minEntrySize, 0)
	for _, invalid := range []transfer.Transfer{{Amount: transfer.MaxAmount + 1}, {ExpiresAt: 1}, {Amount: 1, ExpiresAt: transfer.MaxExpiry + 1}} {
		if l.NewPayloadBuilder(chain.MaxPayloadLimit, 0).Add(&invalid, chain.Hash{}) {
			t.Fatalf("the builder took %+v", invalid)
		}
	}
	for builder.Add(&signed, signed.ComputeID(l.config.Network.ChainID)) {
	}
	payload := builder.Build()
	if _, err := l.ValidatePayload(payload.GetBytes()); err != nil || len(payload.GetEntries()) != 2 {
		t.Fatalf("payload has %d entries and error %v, expected 2 and none", len(payload.GetEntries()), err)
	}
	l.config.Network.Parameters.MaxPayloadBytes = uint32(len(payload.GetBytes()) - 1)
	_, err := l.ValidatePayload(payload.GetBytes())
	requireErrorIs(t, err, chain.ErrInvalid)
}

func TestRefusedTransferDoesNotAffectLaterEntries(t *testing.T) {
	h := newRulesHarness(t, setFee(1))
	builder := h.NewPayloadBuilder(payloadHeaderSize+2*(2+transfer.MinBodySize)+10, 0)
	for index, signed := range []transfer.Transfer{
		h.signTransfer(0, 1, 1, usualExpiry), h.signTransfer(50, 51, 1, usualExpiry+5), newSignedTransfer(0, 1, 1, 0), h.signTransfer(0, 1, 1, usualExpiry),
	} {
		if isAdded := builder.Add(&signed, h.getKey(signed).ID); isAdded != (index%3 == 0) {
			t.Fatalf("Add returned %t for transfer %d", isAdded, index)
		}
	}
	_, err := h.ValidatePayload(builder.Build().GetBytes())
	testutil.RequireNoError(t, err)
}

// FuzzPayload checks that a decodable payload is canonical and that its execution conserves the supply.
func FuzzPayload(f *testing.F) {
	blocks, l := generateChain(f, 13, 10)
	for _, executed := range blocks {
		f.Add(executed.payload)
	}
	l.config.Verifier = acceptingVerifier{}
	unsigned := transfer.Transfer{Sender: getTestAddress(0), Recipient: getTestAddress(70), Amount: 2000, ExpiresAt: transfer.MaxExpiry, MaxFee: 1}
	f.Add(buildTestPayload(f, l, unsigned, unsigned).GetBytes())
	f.Add(slices.Concat([]byte{summedPayloadVersion, 0, 32, 0, 1}, make([]byte, 512),
		buildTestPayload(f, l, slices.Repeat([]transfer.Transfer{unsigned}, 32)...).GetBytes()[payloadHeaderSize:]))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		decoded, err := l.DecodePayload(encoded)
		if err != nil {
			requireErrorIs(t, err, chain.ErrInvalid)
			return
		}
		reencoded := slices.Clone(encoded[:min(len(encoded), payloadHeaderSize)])
		if rootSums := decoded.(*Payload).getRootSums(); rootSums != nil {
			reencoded = slices.Clone(encoded[:rootSumsOffset+len(rootSums)])
		}
		var bodies transfer.CompactCodec
		for _, entry := range decoded.(*Payload).GetEntries() {
			reencoded = appendEntry(reencoded, &entry, &bodies)
		}
		if !slices.Equal(reencoded, encoded) {
			t.Fatalf("payload %x encodes as %x", encoded, reencoded)
		}
		block := testkit.NewBlock(l.config.Network, l.GetLastCommit(), 0, encoded, false)
		block.Rules, block.Time = chain.RulesVersion2, types.MaxTimestamp-1000
		commit, outcomes, err := l.Execute(block.Seal(), decoded)
		testutil.RequireNoError(t, err)
		testutil.RequireNoError(t, l.VerifyOutcomes(&commit, encoded, outcomes))
		var supply uint64
		for account, err := range l.StreamAccounts() {
			testutil.RequireNoError(t, err)
			supply += account.Balance
		}
		if supply != genesisCount*genesisBalance {
			t.Fatalf("supply is %d, expected %d", supply, genesisCount*genesisBalance)
		}
	})
}
