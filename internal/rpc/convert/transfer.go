package convert

import (
	"encoding/hex"
	"errors"
	"fmt"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/codec"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
	bulrushv1 "github.com/bulrush-network/bulrush/proto/bulrush/v1"
	"github.com/bulrush-network/bulrush/types"
)

const nonceReplacement = "sign a random payment_id, expires_at and max_fee instead of a nonce; GetTransferParameters returns the last two"

// ParseAddress parses the Bech32m or hex address of a request. The error starts with the field's name.
func ParseAddress(chainID chain.Hash, text, name string) (address chain.PublicKey, isHex bool, err error) {
	if address, isHex, err = types.ParseAddressOrHex(chainID, text); err != nil {
		err = fmt.Errorf("%s: %w", name, err)
	}
	return address, isHex, err
}

// EncodeTransfer returns nil for a nil transfer. The addresses are hex.
func EncodeTransfer(signed *transfer.Transfer) *bulrushv1.Transfer {
	if signed == nil {
		return nil
	}
	message := &bulrushv1.Transfer{
		Sender: signed.Sender.String(), Recipient: signed.Recipient.String(), Amount: signed.Amount, Signature: hex.EncodeToString(signed.Signature[:]),
		PaymentId: signed.PaymentID, ExpiresAt: signed.ExpiresAt, Reference: signed.Reference.String(), MaxFee: signed.MaxFee,
	}
	if signed.HasNonce() {
		message.Nonce = new(signed.Nonce)
	}
	return message
}

// DecodeTransfer is the inverse of EncodeTransfer. It does not check the signature.
func DecodeTransfer(message *bulrushv1.Transfer) (transfer.Transfer, error) {
	signed, err := decodeWithoutAddresses(message)
	err = errors.Join(err, ParseField(&signed.Sender, message.GetSender(), "sender"), ParseField(&signed.Recipient, message.GetRecipient(), "recipient"))
	return signed, err
}

func decodeWithoutAddresses(message *bulrushv1.Transfer) (transfer.Transfer, error) {
	signed := transfer.Transfer{
		Amount: message.GetAmount(), PaymentID: message.GetPaymentId(), ExpiresAt: message.GetExpiresAt(), MaxFee: message.GetMaxFee(), Nonce: message.GetNonce(),
	}
	// The id of each format omits the fields of the other, so no proof would cover them.
	switch {
	case !signed.HasNonce() && signed.Nonce != 0:
		return signed, errors.New("the transfer has both nonce and expires_at, expected one of them")
	case signed.HasNonce() && (signed.PaymentID != 0 || signed.MaxFee != 0 || message.GetReference() != ""):
		return signed, errors.New("the transfer has payment_id, max_fee or reference, and no expires_at")
	case signed.ExpiresAt > transfer.MaxExpiry:
		return signed, fmt.Errorf("expires_at is %d, expected seconds since the Unix epoch, at most %d", signed.ExpiresAt, transfer.MaxExpiry)
	case !signed.IsInRange():
		return signed, fmt.Errorf("amount is %d, max_fee is %d and nonce is %d, expected at most %d for each",
			signed.Amount, signed.MaxFee, signed.Nonce, uint64(transfer.MaxAmount))
	}
	err := errors.Join(ParseField(&signed.Signature, message.GetSignature(), "signature"), signed.Reference.UnmarshalText([]byte(message.GetReference())))
	return signed, err
}

// DecodeSubmittedTransfers parses the transfers of a submission to chainID, and reports which recipients are hex.
func DecodeSubmittedTransfers(messages []*bulrushv1.Transfer, chainID chain.Hash) (_ []transfer.Transfer, hasHexRecipient []bool, _ error) {
	transfers, err := DecodeList(messages, "transfers", func(message *bulrushv1.Transfer) (transfer.Transfer, error) {
		if message.Nonce != nil {
			return transfer.Transfer{}, errors.New("nonce was removed: " + nonceReplacement)
		}
		if message.GetExpiresAt() == 0 {
			return transfer.Transfer{}, errors.New("expires_at is missing: " + nonceReplacement)
		}
		signed, err := decodeWithoutAddresses(message)
		sender, _, senderErr := ParseAddress(chainID, message.GetSender(), "sender")
		recipient, isHex, recipientErr := ParseAddress(chainID, message.GetRecipient(), "recipient")
		signed.Sender, signed.Recipient, hasHexRecipient = sender, recipient, append(hasHexRecipient, isHex)
		return signed, errors.Join(err, senderErr, recipientErr)
	})
	return transfers, hasHexRecipient, err
}

// DecodePackedTransfers parses concatenated canonical encodings.
func DecodePackedTransfers(packed []byte) ([]transfer.Transfer, error) {
	if len(packed)%transfer.Size != 0 {
		return nil, fmt.Errorf("transfers has %d bytes, expected a multiple of %d: %s", len(packed), transfer.Size, nonceReplacement)
	}
	reader := codec.NewReader(packed)
	transfers := make([]transfer.Transfer, len(packed)/transfer.Size)
	for index := range transfers {
		transfers[index] = transfer.Read(reader)
	}
	return transfers, reader.Finish()
}

// EncodeExpiryQuery encodes key.
func EncodeExpiryQuery(key *transfer.Key) *bulrushv1.ExpiryQuery {
	return &bulrushv1.ExpiryQuery{Id: key.ID.String(), ExpiresAt: key.ExpiresAt}
}

// DecodeExpiryQuery is the inverse of EncodeExpiryQuery.
func DecodeExpiryQuery(message *bulrushv1.ExpiryQuery) (transfer.Key, error) {
	key := transfer.Key{ExpiresAt: message.GetExpiresAt()}
	if key.ExpiresAt == 0 || key.ExpiresAt > transfer.MaxExpiry {
		return key, fmt.Errorf("expires_at is %d, expected 1 to %d", key.ExpiresAt, transfer.MaxExpiry)
	}
	err := ParseField(&key.ID, message.GetId(), "id")
	return key, err
}

// EncodeExpiryProof encodes proof.
func EncodeExpiryProof(proof *api.ExpiryProof) *bulrushv1.ExpiryProof {
	message := &bulrushv1.ExpiryProof{Height: uint64(proof.Height)}
	if proof.Absence != nil {
		message.Absence = proof.Absence.Append(nil)
	}
	return message
}

// DecodeExpiryProof does not verify the proof.
func DecodeExpiryProof(message *bulrushv1.ExpiryProof) (proof api.ExpiryProof, err error) {
	if proof.Height = chain.Height(message.GetHeight()); proof.Height == 0 {
		return proof, errors.New("height is 0, expected at least 1")
	}
	if len(message.GetAbsence()) != 0 {
		proof.Absence, err = transfer.DecodeAbsence(message.GetAbsence())
	}
	return proof, err
}
