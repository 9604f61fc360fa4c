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
	Export    ExportedCommit  `json:"export,omitzero"`
	Signature chain.Signature `json:"signature"`
}

// SignRegistration returns a valid registration of key. It ignores validator.Key.
func SignRegistration(key *keys.PrivateKey, chainName string, validator Validator, export ExportedCommit) (*Registration, error) {
	validator.Key = key.GetPublicKey()
	registration := &Registration{FormatVersion: FormatVersion, ChainName: chainName, Validator: validator, Export: export}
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
	var validators []Validator
	pathByKey := map[chain.PublicKey]string{}
	for _, path := range paths {
		encoded, err := fileio.ReadText(path, maxJSONSize)
		if err != nil {
			return nil, fmt.Errorf("read registration: %w", err)
		}
		registration, err := ParseRegistration(encoded)
		if err != nil {
			return nil, fmt.Errorf("registration %s: %w", path, err)
		}
		if registration.ChainName != chainName {
			return nil, fmt.Errorf("registration %s is for chain %q, expected %q", path, registration.ChainName, chainName)
		}
		if err := registration.checkExport(export); err != nil {
			return nil, fmt.Errorf("registration %s: %w", path, err)
		}
		if firstPath, found := pathByKey[registration.Validator.Key]; found {
			return nil, fmt.Errorf("registrations %s and %s have the same key %s", firstPath, path, registration.Validator.Key)
		}
		pathByKey[registration.Validator.Key] = path
		validators = append(validators, registration.Validator)
	}
	return validators, nil
}

func (r *Registration) checkExport(export *Export) error {
	switch own := r.Export; {
	case own == ExportedCommit{}:
		return nil
	case export == nil:
		return fmt.Errorf("%s has exported height %d, but the account list is a plain list; use an export, or a registration without one",
			r.Validator.Name, own.Height)
	case own.Height > export.Height:
		return fmt.Errorf("%s has exported height %d, so the export of height %d is outdated; use the highest export",
			r.Validator.Name, own.Height, export.Height)
	case own.Height == export.Height && own.Hash != export.CommitHash:
		return fmt.Errorf("%s has exported height %d with commit hash %s, but the export has %s", r.Validator.Name, own.Height, own.Hash, export.CommitHash)
	}
	return nil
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
