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
	FormatVersion int             `json:"format_version"`
	ChainName     string          `json:"chain_name"`
	Validator     Validator       `json:"validator"`
	Signature     chain.Signature `json:"signature"`
}

// SignRegistration returns a valid registration of key. It ignores validator.Key.
func SignRegistration(key *keys.PrivateKey, chainName string, validator Validator) (*Registration, error) {
	validator.Key = key.GetPublicKey()
	registration := &Registration{FormatVersion: FormatVersion, ChainName: chainName, Validator: validator}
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
func LoadRegistrations(chainName string, paths []string) ([]Validator, error) {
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
		if firstPath, found := pathByKey[registration.Validator.Key]; found {
			return nil, fmt.Errorf("registrations %s and %s have the same key %s", firstPath, path, registration.Validator.Key)
		}
		pathByKey[registration.Validator.Key] = path
		validators = append(validators, registration.Validator)
	}
	return validators, nil
}

func (r *Registration) buildSigningMessage() []byte {
	content := codec.AppendPrefixed(binary.BigEndian.AppendUint32(nil, FormatVersion), []byte(r.ChainName))
	content = codec.AppendPrefixed(r.Validator.appendIdentity(content), []byte(r.Validator.Address))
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
