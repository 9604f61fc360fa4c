package membership

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/codec"
	"github.com/bulrush-network/bulrush/internal/crypto/sigverify"
)

// Kind selects what an Action does. It is the same text in files and in the canonical encoding.
type Kind string

// The governance keys sign these kinds.
const (
	AddValidator       Kind = "add_validator"
	RemoveValidator    Kind = "remove_validator"
	SetWeight          Kind = "set_weight"
	ReinstateValidator Kind = "reinstate_validator"
	SetParameter       Kind = "set_parameter"
	SetGovernance      Kind = "set_governance"
	SpendTreasury      Kind = "spend_treasury"
	Halt               Kind = "halt"
)

// An operator signs these kinds for its own validator.
const (
	RotateKey      Kind = "rotate_key"
	Leave          Kind = "leave"
	SetOperatorKey Kind = "set_operator_key"
)

// Action is one step of a Change. The fields that its kind does not use are zero.
type Action struct {
	Kind Kind `json:"kind"`
	// Name is that of a validator or a parameter.
	Name string `json:"name,omitempty"`
	// Key is a new consensus key.
	Key         chain.PublicKey `json:"key,omitzero"`
	OperatorKey chain.PublicKey `json:"operator_key,omitzero"`
	Weight      chain.Weight    `json:"weight,omitempty"`
	// Address is the initial host:port of a new validator.
	Address    string          `json:"address,omitempty"`
	Value      uint64          `json:"value,omitempty"`
	Governance Governance      `json:"governance,omitzero"`
	Recipient  chain.PublicKey `json:"recipient,omitzero"`
	Amount     uint64          `json:"amount,omitempty"`
}

// kindRule lists the fields of one kind by their JSON names.
type kindRule struct {
	required, optional []string
	isOperatorAction   bool
}

var kindRules = map[Kind]kindRule{
	AddValidator:       {required: []string{"name", "key", "weight", "address"}, optional: []string{"operator_key"}},
	RemoveValidator:    {required: []string{"name"}},
	SetWeight:          {required: []string{"name", "weight"}},
	ReinstateValidator: {required: []string{"name", "key"}, optional: []string{"operator_key"}},
	SetParameter:       {required: []string{"name"}, optional: []string{"value"}},
	SetGovernance:      {required: []string{"governance"}},
	SpendTreasury:      {required: []string{"recipient", "amount"}},
	Halt:               {},
	RotateKey:          {required: []string{"name", "key"}, isOperatorAction: true},
	Leave:              {required: []string{"name"}, isOperatorAction: true},
	SetOperatorKey:     {required: []string{"name", "operator_key"}, isOperatorAction: true},
}

var zeroKey chain.PublicKey

// validateFields checks everything that does not depend on the state.
func (a *Action) validateFields() error {
	rule, isKnown := kindRules[a.Kind]
	if !isKnown {
		return fmt.Errorf("kind %.40q is unknown", a.Kind)
	}
	for _, field := range []struct {
		name     string
		isSet    bool
		validate func() error
	}{
		{"name", a.Name != "", func() error { return ValidateName(a.Name) }},
		{"key", a.Key != zeroKey, func() error { return sigverify.ValidatePublicKey(a.Key) }},
		{"operator_key", a.OperatorKey != zeroKey, func() error { return sigverify.ValidatePublicKey(a.OperatorKey) }},
		{"weight", a.Weight != 0, func() error { return checkMaximum(uint64(a.Weight), uint64(chain.MaxTotalWeight)) }},
		{"address", a.Address != "", func() error { return validateAddressText(a.Address) }},
		{"value", a.Value != 0, func() error { return nil }},
		{"governance", !a.Governance.IsZero(), a.Governance.Validate},
		{"recipient", a.Recipient != zeroKey, func() error { return sigverify.ValidatePublicKey(a.Recipient) }},
		{"amount", a.Amount != 0, func() error { return checkMaximum(a.Amount, MaxSpendAmount) }},
	} {
		var err error
		switch isRequired := slices.Contains(rule.required, field.name); {
		case !field.isSet && isRequired:
			err = errors.New("it is missing or zero")
		case field.isSet && !isRequired && !slices.Contains(rule.optional, field.name):
			err = errors.New("this kind has no such field")
		case field.isSet:
			err = field.validate()
		}
		if err != nil {
			return fmt.Errorf("%s: %s: %w", a.Kind, field.name, err)
		}
	}
	if a.Kind == SetParameter {
		return setParameter(new(chain.GetDefaultParameters()), a.Name, a.Value)
	}
	return nil
}

func checkMaximum(value, maximum uint64) error {
	if value > maximum {
		return fmt.Errorf("it is %d, expected at most %d", value, maximum)
	}
	return nil
}

// appendOptionalKey appends a presence flag and, unless key is zero, key.
func appendOptionalKey(buffer []byte, key chain.PublicKey) []byte {
	if key == zeroKey {
		return codec.AppendBool(buffer, false)
	}
	return append(codec.AppendBool(buffer, true), key[:]...)
}

func readKey(reader *codec.Reader) chain.PublicKey { return chain.PublicKey(chain.ReadHash(reader)) }

func readOptionalKey(reader *codec.Reader) chain.PublicKey {
	if !reader.ReadBool() {
		return zeroKey
	}
	key := readKey(reader)
	if key == zeroKey {
		reader.Failf("an optional key is present but zero")
	}
	return key
}

func appendText(buffer []byte, text string) []byte { return codec.AppendPrefixed(buffer, []byte(text)) }

func readText(reader *codec.Reader) string { return string(reader.ReadPrefixed(MaxAddressLength)) }

func (a *Action) appendEncoding(buffer []byte) []byte {
	buffer = appendText(appendText(appendText(buffer, string(a.Kind)), a.Name), a.Address)
	for _, key := range []chain.PublicKey{a.Key, a.OperatorKey, a.Recipient} {
		buffer = appendOptionalKey(buffer, key)
	}
	for _, number := range []uint64{uint64(a.Weight), a.Value, a.Amount} {
		buffer = binary.AppendUvarint(buffer, number)
	}
	return a.Governance.Append(buffer)
}

func readAction(reader *codec.Reader) Action {
	return Action{
		Kind: Kind(readText(reader)), Name: readText(reader), Address: readText(reader),
		Key: readOptionalKey(reader), OperatorKey: readOptionalKey(reader), Recipient: readOptionalKey(reader),
		Weight: chain.Weight(reader.ReadUvarint(math.MaxUint64)), Value: reader.ReadUvarint(math.MaxUint64), Amount: reader.ReadUvarint(math.MaxUint64),
		Governance: readGovernance(reader),
	}
}
