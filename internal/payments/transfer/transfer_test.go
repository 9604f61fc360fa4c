package transfer

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"slices"
	"strings"
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/codec"
	"github.com/bulrush-network/bulrush/types"
)

type standardSigner ed25519.PrivateKey

func (s standardSigner) Sign(message []byte) chain.Signature {
	return chain.Signature(ed25519.Sign(ed25519.PrivateKey(s), message))
}

func TestEncodingAndIDLayout(t *testing.T) {
	chainID := chain.Hash{9}
	signed := Transfer{
		Sender: chain.PublicKey{1}, Recipient: chain.PublicKey{2}, Amount: 0x0304, PaymentID: 5, ExpiresAt: 6, MaxFee: 7,
		Reference: buildReference("A"), Signature: chain.Signature{8},
	}
	padding := strings.Repeat("00", 31)
	expected := "01" + padding + "02" + padding + "0000000000000304" + "0000000000000005" + "0000000000000006" + "0000000000000007" +
		"01" + "41" + padding + "08" + padding + "00" + padding
	encoded := signed.Append(nil)
	if actual := hex.EncodeToString(encoded); actual != expected {
		t.Fatalf("encoding is %s, expected %s", actual, expected)
	}
	withNonce := Transfer{Sender: signed.Sender, Recipient: signed.Recipient, Amount: signed.Amount, Nonce: 5}
	for identified, preimage := range map[Transfer][]byte{
		signed:    slices.Concat([]byte{chain.DomainPaymentID}, chainID[:], encoded[:129]),
		withNonce: slices.Concat([]byte{chain.DomainTransferID}, chainID[:], encoded[:80]),
	} {
		ids := make([]chain.Hash, 20)
		ComputeIDs(ids, chainID, func(int) *Transfer { return &identified })
		for _, id := range append(ids, identified.ComputeID(chainID)) {
			if expectedID := chain.Hash(sha256.Sum256(preimage)); id != expectedID {
				t.Fatalf("id is %s, expected %s", id, expectedID)
			}
		}
	}
	if count := testing.AllocsPerRun(10, func() { signed.ComputeID(chainID) }); count != 0 {
		t.Fatalf("ComputeID allocates %v times, expected 0", count)
	}
}

func TestSignatureCoversChainAndEveryByte(t *testing.T) {
	key, chainID := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), chain.Hash{9}
	signed := Transfer{Sender: chain.PublicKey(key.Public().(ed25519.PublicKey)), Amount: 7, ExpiresAt: 100, Reference: buildReference("rent")}
	signed.Sign(chainID, standardSigner(key))
	isValid := func(checked Transfer, chainID chain.Hash) bool {
		check := checked.GetSignatureCheck(checked.ComputeID(chainID))
		return ed25519.Verify(check.Key[:], check.Message, check.Signature[:])
	}
	if !isValid(signed, chainID) || isValid(signed, chain.Hash{8}) {
		t.Fatal("the signature must be valid on its own chain only")
	}
	for offset := range Size {
		changed := signed.Append(nil)
		changed[offset] ^= 1
		reader := codec.NewReader(changed)
		if decoded := Read(reader); reader.Finish() == nil && isValid(decoded, chainID) {
			t.Errorf("the signature is valid after a change at offset %d", offset)
		}
	}
}

func TestOutcomeNames(t *testing.T) {
	const expected = `["applied","insufficient_funds","below_minimum_balance","account_limit_reached"]`
	outcomes := []Outcome{1, 2, 3, 4}
	if encoded, err := json.Marshal(outcomes); err != nil || string(encoded) != expected {
		t.Fatalf("encoding is %s with error %v, expected %s", encoded, err, expected)
	}
	var decoded []Outcome
	if err := json.Unmarshal([]byte(expected), &decoded); err != nil || !slices.Equal(decoded, outcomes) {
		t.Fatalf("decoded %v with error %v, expected %v", decoded, err, outcomes)
	}
	for _, invalid := range []Outcome{0, 5, 255} {
		if _, err := types.ParseOutcome(invalid.String()); err == nil || invalid.IsValid() {
			t.Errorf("outcome %d is accepted", invalid)
		}
	}
}

func FuzzRead(f *testing.F) {
	for _, seed := range []Transfer{{}, compactSamples[0].Transfer, {Amount: MaxAmount + 1, ExpiresAt: 1}, {ExpiresAt: MaxExpiry + 1}} {
		f.Add(seed.Append(nil))
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		reader := codec.NewReader(encoded)
		if decoded := Read(reader); reader.Finish() == nil && (!decoded.IsInRange() || !bytes.Equal(decoded.Append(nil), encoded)) {
			t.Fatalf("%x decodes to %+v", encoded, decoded)
		}
	})
}
