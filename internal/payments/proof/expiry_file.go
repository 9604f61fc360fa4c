package proof

import (
	"errors"
	"fmt"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/membership"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
)

// expiryFile requires the transfer, because every id is absent at another expiry than its own.
type expiryFile struct {
	fileHeader
	ID          chain.Hash      `json:"id"`
	Transfer    *transferFields `json:"transfer"`
	Signature   chain.Signature `json:"signature"`
	ExpiryProof HexBytes        `json:"expiry_proof"`
	chainFields
	transitionFields
}

// EncodeFile returns the contents of a proof file.
func (e *Expiry) EncodeFile(chainID chain.Hash, history *membership.History) ([]byte, error) {
	return encodeFile(&expiryFile{
		fileHeader{ExpiryFileVersion, chainID}, e.Transfer.ComputeID(chainID), buildTransferFields(&e.Transfer),
		e.Transfer.Signature, e.Absence.Append(nil), buildChainFields(&e.Chain), buildTransitionFields(history, GetFirstCommit(&e.Chain).Height),
	})
}

// DecodeExpiryFile parses the proof file of an expired transfer of the chain of history, to which it adds the
// file's transitions. The caller must Verify the proof.
func DecodeExpiryFile(contents []byte, history *membership.History) (*Expiry, error) {
	var file expiryFile
	if err := decodeFile(contents, &file, history, ExpiryFileVersion); err != nil {
		return nil, err
	}
	network := history.GetLatest().Network
	commitChain, chainErr := file.decodeChain(network)
	expired, transferErr := file.Transfer.decodeTransfer()
	absence, absenceErr := transfer.DecodeAbsence(file.ExpiryProof)
	if err := errors.Join(chainErr, transferErr, absenceErr); err != nil {
		return nil, err
	}
	if expired == nil || expired.ComputeID(network.ChainID) != file.ID {
		return nil, fmt.Errorf("%w: the transfer is missing, or its fields do not hash to the id %s", chain.ErrInvalid, file.ID)
	}
	expired.Signature = file.Signature
	return &Expiry{Transfer: *expired, Absence: absence, Chain: *commitChain}, nil
}
