package genesis

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/codec"
	"github.com/bulrush-network/bulrush/internal/crypto/keys"
	"github.com/bulrush-network/bulrush/internal/crypto/sigverify"
	"github.com/bulrush-network/bulrush/internal/storage/fileio"
)

// Registration is an operator's request to be a validator of a new chain. It
// holds no secret. Its signature covers every field and proves possession of the key.
type Registration struct {
	FormatVersion int       `json:"format_version"`
	ChainName     string    `json:"chain_name"`
	Validator     Validator `json:"validator"`
	// Export is the last commit of the operator's own export of the chain that the new one replaces, or zero.
	Export ExportedCommit `json:"export,omitzero"`
	// Retirement is that of the same export. It is zero in a registration of an earlier release.
	Retirement Retirement      `json:"retirement,omitzero"`
	Signature  chain.Signature `json:"signature"`
}

// retirementTag precedes the Retirement in the signed content. It differs from operatorKeyTag.
const retirementTag = 0x80

// SignRegistration returns a valid registration of key. It ignores validator.Key and own.Name. own may be zero.
func SignRegistration(key *keys.PrivateKey, chainName string, validator Validator, own OwnExport) (*Registration, error) {
	validator.Key = key.GetPublicKey()
	registration := &Registration{FormatVersion: FormatVersion, ChainName: chainName, Validator: validator, Export: own.Commit, Retirement: own.Retirement}
	registration.Signature = key.Sign(registration.buildSigningMessage())
	return registration, registration.verifyRegistration()
}

// ParseRegistration decodes a registration and checks its fields and signature.
func ParseRegistration(encoded []byte) (*Registration, error) {
	var registration Registration
	if err := decodeVersionedJSON(encoded, &registration); err != nil {
		return nil, err
	}
	return &registration, registration.verifyRegistration()
}

// LoadRegistrations returns the validators that the files at paths register for chainName, in that order.
// It fails if one names an export that is later than export, or contradicts it. export is nil for a plain account list.
func LoadRegistrations(chainName string, paths []string, export *Export) ([]Validator, error) {
	validators, _, err := LoadRegistrationsWithExports(chainName, paths, export)
	return validators, err
}

// LoadRegistrationsWithExports is LoadRegistrations, and also returns the exports that the files name.
func LoadRegistrationsWithExports(chainName string, paths []string, export *Export) (validators []Validator, exports []OwnExport, _ error) {
	pathByKey := map[chain.PublicKey]string{}
	for _, path := range paths {
		encoded, err := fileio.ReadText(path, maxJSONSize)
		if err != nil {
			return nil, nil, fmt.Errorf("read registration: %w", err)
		}
		registration, err := ParseRegistration(encoded)
		if err != nil {
			return nil, nil, fmt.Errorf("registration %s: %w", path, err)
		}
		if registration.ChainName != chainName {
			return nil, nil, fmt.Errorf("registration %s is for chain %q, expected %q", path, registration.ChainName, chainName)
		}
		if err := registration.checkExport(export); err != nil {
			return nil, nil, fmt.Errorf("registration %s: %w", path, err)
		}
		if firstPath, found := pathByKey[registration.Validator.Key]; found {
			return nil, nil, fmt.Errorf("registrations %s and %s have the same key %s", firstPath, path, registration.Validator.Key)
		}
		pathByKey[registration.Validator.Key] = path
		validators = append(validators, registration.Validator)
		if registration.Export != (ExportedCommit{}) {
			exports = append(exports, registration.getOwnExport())
		}
	}
	return validators, exports, nil
}

func (r *Registration) getOwnExport() OwnExport {
	return OwnExport{r.Validator.Name, r.Export, r.Retirement}
}

func (r *Registration) checkExport(export *Export) error {
	switch own := r.Export; {
	case own == ExportedCommit{}:
		return nil
	case export == nil:
		return fmt.Errorf("%s has exported height %d, but the account list is a plain list; use an export, or a registration without one",
			r.Validator.Name, own.Height)
	}
	return export.CheckOwnExport(r.getOwnExport())
}

func (r *Registration) buildSigningMessage() []byte {
	content := codec.AppendPrefixed(binary.BigEndian.AppendUint32(nil, FormatVersion), []byte(r.ChainName))
	content = codec.AppendPrefixed(r.Validator.appendIdentity(content), []byte(r.Validator.Address))
	if r.Export != (ExportedCommit{}) {
		content = r.Export.appendEncoding(content)
	}
	if r.Validator.OperatorKey != (chain.PublicKey{}) {
		content = append(append(content, operatorKeyTag), r.Validator.OperatorKey[:]...)
	}
	if r.Retirement != (Retirement{}) {
		content = r.Retirement.appendEncoding(append(content, retirementTag))
	}
	return chain.BuildSigningMessage(chain.DomainRegistration, chain.HashParts(chain.DomainRegistration, content))
}

func (r *Registration) verifyRegistration() error {
	if err := ValidateName(r.ChainName); err != nil {
		return fmt.Errorf("chain_name: %w", err)
	}
	if err := r.Validator.validateFields(); err != nil {
		return err
	}
	check := chain.SignatureCheck{Key: &r.Validator.Key, Message: r.buildSigningMessage(), Signature: &r.Signature}
	if !sigverify.NewPortable().VerifyAll([]chain.SignatureCheck{check}) {
		return errors.New("signature does not match the content; the file was changed after it was signed")
	}
	return nil
}
