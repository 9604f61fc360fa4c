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
)

type standardSigner ed25519.PrivateKey

func (s standardSigner) Sign(message []byte) chain.Signature {
	return chain.Signature(ed25519.Sign(ed25519.PrivateKey(s), message))
}

func TestEncodingAndIDLayout(t *testing.T) {
	chainID, encoded := chain.Hash{9}, Transfer{chain.PublicKey{1}, chain.PublicKey{2}, 0x0304, 5, chain.Signature{6}}
	padding := strings.Repeat("00", 31)
	expected := "01" + padding + "02" + padding + "0000000000000304" + "0000000000000005" + "06" + padding + "00" + padding
	if actual := hex.EncodeToString(encoded.Append(nil)); actual != expected {
		t.Fatalf("encoding is %s, expected %s", actual, expected)
	}
	expectedID := chain.Hash(sha256.Sum256(slices.Concat([]byte{chain.DomainTransferID}, chainID[:], encoded.Append(nil)[:80])))
	if id := encoded.ComputeID(chainID); id != expectedID {
		t.Fatalf("id is %s, expected %s", id, expectedID)
	}
	if count := testing.AllocsPerRun(10, func() { encoded.ComputeID(chainID) }); count != 0 {
		t.Fatalf("ComputeID allocates %v times, expected 0", count)
	}
}

func TestSignatureCoversChainAndEveryByte(t *testing.T) {
	key, chainID := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), chain.Hash{9}
	signed := Transfer{Sender: chain.PublicKey(key.Public().(ed25519.PublicKey)), Amount: 7}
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
		if isValid(Read(codec.NewReader(changed)), chainID) {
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
		if _, err := ParseOutcome(invalid.String()); err == nil || invalid.IsValid() {
			t.Errorf("outcome %d is accepted", invalid)
		}
	}
}

func FuzzRead(f *testing.F) {
	for _, seed := range []Transfer{{}, {Amount: MaxAmount, Nonce: MaxNonce}, {Amount: MaxAmount + 1}, {Nonce: MaxNonce + 1}} {
		f.Add(seed.Append(nil))
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		reader := codec.NewReader(encoded)
		if decoded := Read(reader); reader.Finish() == nil && (!decoded.IsInRange() || !bytes.Equal(decoded.Append(nil), encoded)) {
			t.Fatalf("%x decodes to %+v", encoded, decoded)
		}
	})
}
