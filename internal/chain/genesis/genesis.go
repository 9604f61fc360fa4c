// Package genesis reads, validates and builds the files that define a network:
// genesis.json, which every node and client holds, and the binary accounts
// file, which only nodes need and which genesis.json commits to by hash.
package genesis

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"regexp"
	"strconv"
	"strings"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/codec"
	"github.com/bulrush-network/bulrush/internal/chain/membership"
	"github.com/bulrush-network/bulrush/internal/crypto/sigverify"
	"github.com/bulrush-network/bulrush/internal/storage/fileio"
)

const (
	// FormatVersion is the version of genesis.json, the accounts file and registrations.
	FormatVersion = 1
	// FileName is the conventional name of the genesis document.
	FileName = "genesis.json"
	// AccountsFileName is the name of the accounts file, beside the genesis document.
	AccountsFileName = "accounts.bin"
	// MaxAddressLength limits the length of a host:port address.
	MaxAddressLength = membership.MaxAddressLength
)

var hostPattern = regexp.MustCompile(`^[A-Za-z0-9_]([A-Za-z0-9._-]*)$`)

// Validator is one entry of the validator set.
type Validator struct {
	Name   string          `json:"name"`
	Key    chain.PublicKey `json:"key"`
	Weight chain.Weight    `json:"weight"`
	// Address is the initial host:port for peers. The chain id does not cover it.
	Address string `json:"address"`
	// OperatorKey can rotate Key or leave. It is optional.
	OperatorKey chain.PublicKey `json:"operator_key,omitzero"`
}

// Document is the content of genesis.json.
type Document struct {
	FormatVersion int              `json:"format_version"`
	ChainName     string           `json:"chain_name"`
	Parameters    chain.Parameters `json:"parameters"`
	Accounts      AccountsSummary  `json:"accounts"`
	Validators    []Validator      `json:"validators"`
	// Governance is zero in a genesis of an earlier release. Its validators can adopt governance keys later.
	Governance membership.Governance `json:"governance,omitzero"`
	// PredecessorChainID is the chain whose export has the accounts, or zero. The chain id
	// does not cover it, so it can be added to the genesis of a running chain.
	PredecessorChainID chain.Hash `json:"predecessor_chain_id,omitzero"`
	// PredecessorCommit is the last commit of that export.
	PredecessorCommit ExportedCommit `json:"predecessor_commit,omitzero"`
	// PredecessorSealRoot is the Export.SealRoot of that export.
	PredecessorSealRoot chain.Hash `json:"predecessor_seal_root,omitzero"`
	// Salt is random, so that two builds never have the same chain id. It is zero in a genesis of an earlier release.
	Salt chain.Hash `json:"salt,omitzero"`
	// CreatedAt, in Unix seconds, begins the trust period of the genesis. It is zero in a genesis of an earlier release.
	CreatedAt uint32 `json:"created_at,omitempty"`
}

// An optional field follows its tag in the preimage of the chain id, unless it is zero. Lower tags belong to the parameters.
const (
	saltTag = 0x40 + iota
	predecessorCommitTag
	predecessorSealRootTag
	governanceTag
	operatorKeyTag
	createdAtTag
)

// New returns a document of the current format version. BuildNetwork and Save validate it.
func New(chainName string, parameters chain.Parameters, validators []Validator, accounts AccountsSummary) *Document {
	return &Document{FormatVersion: FormatVersion, ChainName: chainName, Parameters: parameters, Accounts: accounts, Validators: validators}
}

// Parse returns the network that the content of a genesis.json defines.
func Parse(encoded []byte) (*chain.Network, error) {
	_, network, err := ParseDocument(encoded)
	return network, err
}

// Load returns the network that the genesis.json at path defines.
func Load(path string) (*chain.Network, error) {
	_, network, err := LoadDocument(path)
	return network, err
}

// ParseDocument decodes and validates the content of a genesis.json.
func ParseDocument(encoded []byte) (*Document, *chain.Network, error) {
	var document Document
	if err := decodeVersionedJSON(encoded, &document); err != nil {
		return nil, nil, err
	}
	network, err := document.BuildNetwork()
	if err != nil {
		return nil, nil, err
	}
	return &document, network, nil
}

// LoadDocument reads and validates the genesis.json at path.
func LoadDocument(path string) (*Document, *chain.Network, error) {
	encoded, err := fileio.ReadText(path, maxJSONSize)
	if err != nil {
		return nil, nil, fmt.Errorf("read genesis: %w", err)
	}
	document, network, err := ParseDocument(encoded)
	if err != nil {
		return nil, nil, fmt.Errorf("genesis %s: %w", path, err)
	}
	return document, network, nil
}

// Save validates the document and writes it to path, replacing any file there.
func (d *Document) Save(path string) error {
	if _, err := d.BuildNetwork(); err != nil {
		return err
	}
	return fileio.WriteJSON(path, d)
}

// BuildNetwork validates the document and derives the chain id and the validator set.
func (d *Document) BuildNetwork() (*chain.Network, error) {
	validators, err := d.validateDefinition()
	if err != nil {
		return nil, err
	}
	if err := d.Accounts.validateFields(); err != nil {
		return nil, err
	}
	network := &chain.Network{ChainID: d.computeChainID(), Validators: validators, Parameters: d.Parameters, PredecessorChainID: d.PredecessorChainID}
	network.CreatedAt = 1000 * chain.Timestamp(d.CreatedAt)
	network.StartTime = network.CreatedAt
	members := make([]membership.Member, len(d.Validators))
	for index, validator := range d.Validators {
		members[index] = membership.Member{Name: validator.Name, OperatorKey: validator.OperatorKey, Address: validator.Address}
	}
	return membership.NewGenesisState(network, members, d.Governance).Network, nil
}

// validateDefinition checks every field but Accounts.
func (d *Document) validateDefinition() (*chain.ValidatorSet, error) {
	if err := checkFormatVersion(d.FormatVersion); err != nil {
		return nil, err
	}
	if err := ValidateName(d.ChainName); err != nil {
		return nil, fmt.Errorf("chain_name: %w", err)
	}
	if err := d.Parameters.Validate(); err != nil {
		return nil, err
	}
	if !d.Governance.IsZero() {
		if err := d.Governance.Validate(); err != nil {
			return nil, fmt.Errorf("governance: %w", err)
		}
	}
	return buildValidatorSet(d.Validators)
}

// FindValidator returns the index of the validator with name, ignoring letter case.
func (d *Document) FindValidator(name string) (chain.ValidatorIndex, bool) {
	for index := range d.Validators {
		if strings.EqualFold(d.Validators[index].Name, name) {
			return chain.ValidatorIndex(index), true
		}
	}
	return 0, false
}

func buildValidatorSet(validators []Validator) (*chain.ValidatorSet, error) {
	keys := make([]chain.PublicKey, len(validators))
	weights := make([]chain.Weight, len(validators))
	for index, validator := range validators {
		keys[index], weights[index] = validator.Key, validator.Weight
	}
	set, err := chain.NewValidatorSet(keys, weights)
	if err != nil {
		return nil, err
	}
	indexByName := make(map[string]int, len(validators))
	for index, validator := range validators {
		if err := validator.validateFields(); err != nil {
			return nil, fmt.Errorf("validator %d: %w", index, err)
		}
		foldedName := strings.ToLower(validator.Name)
		if first, found := indexByName[foldedName]; found {
			return nil, fmt.Errorf("validators %d and %d have the same name %q", first, index, validator.Name)
		}
		indexByName[foldedName] = index
	}
	return set, nil
}

func (v Validator) validateFields() error {
	if err := ValidateName(v.Name); err != nil {
		return fmt.Errorf("name: %w", err)
	}
	if err := sigverify.ValidatePublicKey(v.Key); err != nil {
		return fmt.Errorf("key: %w", err)
	}
	if v.OperatorKey == v.Key {
		return errors.New("operator_key is the consensus key, expected a key that is kept offline")
	} else if v.OperatorKey != (chain.PublicKey{}) {
		if err := sigverify.ValidatePublicKey(v.OperatorKey); err != nil {
			return fmt.Errorf("operator_key: %w", err)
		}
	}
	if v.Weight == 0 || v.Weight > chain.MaxTotalWeight {
		return fmt.Errorf("weight is %d, expected 1 to %d", v.Weight, chain.MaxTotalWeight)
	}
	if err := ValidateAddress(v.Address); err != nil {
		return fmt.Errorf("address: %w", err)
	}
	return nil
}

// appendIdentity appends the canonical encoding of Name, Key and Weight.
func (v Validator) appendIdentity(buffer []byte) []byte {
	buffer = append(codec.AppendPrefixed(buffer, []byte(v.Name)), v.Key[:]...)
	return binary.BigEndian.AppendUint64(buffer, uint64(v.Weight))
}

// computeChainID hashes every field except PredecessorChainID and the validators' addresses.
func (d *Document) computeChainID() chain.Hash {
	content := binary.BigEndian.AppendUint32(nil, FormatVersion)
	content = codec.AppendPrefixed(content, []byte(d.ChainName))
	parameters := d.Parameters
	content = binary.BigEndian.AppendUint32(content, uint32(parameters.EraRounds))
	content = binary.BigEndian.AppendUint32(content, parameters.Window)
	content = binary.BigEndian.AppendUint32(content, parameters.MaxPayloadBytes)
	content = binary.BigEndian.AppendUint64(content, parameters.MinimumBalance)
	content = binary.BigEndian.AppendUint64(content, uint64(parameters.SnapshotInterval))
	content = binary.BigEndian.AppendUint64(content, d.Accounts.Count)
	content = binary.BigEndian.AppendUint64(content, d.Accounts.Supply)
	content = append(content, d.Accounts.SHA256[:]...)
	content = codec.AppendCount(content, len(d.Validators))
	for _, validator := range d.Validators {
		content = validator.appendIdentity(content)
	}
	var lockFlag uint64
	if parameters.LockMinimumBalance {
		lockFlag = 1
	}
	// An optional parameter is hashed with its index in this list, and only if it is not zero,
	// so appending one leaves the chain id of every existing genesis unchanged.
	for index, value := range []uint64{
		uint64(parameters.Rules), lockFlag, parameters.TransferFee, uint64(parameters.ExpiryWindowSeconds), uint64(parameters.ReplayCapacity),
		uint64(parameters.ChurnPercent), uint64(parameters.ChurnPeriodSeconds), uint64(parameters.TrustPeriodSeconds),
	} {
		if value != 0 {
			content = binary.BigEndian.AppendUint64(append(content, byte(index)), value)
		}
	}
	if d.Salt != (chain.Hash{}) {
		content = append(append(content, saltTag), d.Salt[:]...)
	}
	if d.PredecessorCommit != (ExportedCommit{}) {
		content = d.PredecessorCommit.appendEncoding(append(content, predecessorCommitTag))
	}
	if d.PredecessorSealRoot != (chain.Hash{}) {
		content = append(append(content, predecessorSealRootTag), d.PredecessorSealRoot[:]...)
	}
	if !d.Governance.IsZero() {
		content = d.Governance.Append(append(content, governanceTag))
	}
	for index, validator := range d.Validators {
		if validator.OperatorKey != (chain.PublicKey{}) {
			content = append(binary.BigEndian.AppendUint16(append(content, operatorKeyTag), uint16(index)), validator.OperatorKey[:]...)
		}
	}
	if d.CreatedAt != 0 {
		content = binary.BigEndian.AppendUint32(append(content, createdAtTag), d.CreatedAt)
	}
	return chain.HashParts(chain.DomainGenesis, content)
}

// ValidateName checks a chain name or a validator name.
func ValidateName(name string) error { return membership.ValidateName(name) }

// ValidateAddress checks that peers can dial address: a host name or IP address, and a port.
func ValidateAddress(address string) error {
	if len(address) > MaxAddressLength {
		return fmt.Errorf("address has %d bytes, expected at most %d", len(address), MaxAddressLength)
	}
	host, portText, err := net.SplitHostPort(address)
	if err != nil {
		return fmt.Errorf("%q is not host:port", address)
	}
	if port, err := strconv.ParseUint(portText, 10, 16); err != nil || port == 0 {
		return fmt.Errorf("%q has port %q, expected 1 to 65535", address, portText)
	}
	ip, err := netip.ParseAddr(host)
	if err != nil && !hostPattern.MatchString(host) {
		return fmt.Errorf("%q has host %q, expected a host name or an IP address", address, host)
	}
	if ip.IsUnspecified() || ip.IsMulticast() || ip.Zone() != "" {
		return fmt.Errorf("%q has a wildcard, multicast or zoned IP address, which peers cannot dial", address)
	}
	return nil
}
