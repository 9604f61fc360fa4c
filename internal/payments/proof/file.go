package proof

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/membership"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/storage/fileio"
	"github.com/bulrush-network/bulrush/types"
)

// A proof file has one of these versions, by what it holds.
const (
	certificateFileVersion = iota + 1
	summitFileVersion
	// ExpiryFileVersion is that of the proof of an expired transfer.
	ExpiryFileVersion
	// BalanceFileVersion is that of the proof of an account's state.
	BalanceFileVersion
)

const (
	// MaxFileCommits limits the commit chain of a proof file, which can join several responses.
	MaxFileCommits = 400_000
	// MaxFileSize limits a proof file. The longest commit chain and the largest certificate fit.
	MaxFileSize = 256 << 20
)

type fileHeader struct {
	Version int        `json:"version"`
	ChainID chain.Hash `json:"chain_id"`
}

type proofFile struct {
	fileHeader
	ID       chain.Hash       `json:"id"`
	Transfer *transferFields  `json:"transfer,omitempty"`
	Outcome  transfer.Outcome `json:"outcome"`
	Height   chain.Height     `json:"height"`
	Index    uint32           `json:"index"`
	Path     []chain.Hash     `json:"path"`
	chainFields
	transitionFields
}

func (f *proofFile) getExpectedVersion() int {
	if len(f.SummitProof) != 0 {
		return summitFileVersion
	}
	return certificateFileVersion
}

// transitionFields lead to the latest epoch that the writer of the file knew, from the genesis or the epoch of EpochSummary.
type transitionFields struct {
	EpochSummary HexBytes   `json:"epoch_summary,omitempty"`
	Transitions  []HexBytes `json:"transitions,omitempty"`
}

// buildTransitionFields begins at the anchor if that has a summary, and firstHeight does not precede it. The verifier needs the epoch of firstHeight.
func buildTransitionFields(history *membership.History, firstHeight chain.Height) (fields transitionFields) {
	anchor, firstEpoch := history.GetAnchor(), chain.Epoch(1)
	if entry, err := history.GetEntry(anchor.Epoch); err == nil && anchor.Epoch > 0 && firstHeight >= entry.Network.FirstHeight && history.BuildAnchor(entry.Network) == anchor {
		fields.EpochSummary, firstEpoch = history.EncodeSummary(entry.Network), anchor.Epoch+1
	}
	for _, encoded := range history.EncodeTransitions(firstEpoch, MaxFileSize) {
		fields.Transitions = append(fields.Transitions, encoded)
	}
	return fields
}

func (f *transitionFields) addTransitions(history *membership.History) error {
	var encoded [][]byte
	for _, transition := range f.Transitions {
		encoded = append(encoded, transition)
	}
	if len(f.EpochSummary) > 0 {
		return history.AddSummarizedEpochs(f.EpochSummary, encoded)
	}
	return history.AddEncodedTransitions(1, encoded)
}

type chainFields struct {
	Commits     []HexBytes `json:"commits"`
	Certificate HexBytes   `json:"certificate,omitempty"`
	SummitProof HexBytes   `json:"summit_proof,omitempty"`
}

func buildChainFields(commitChain *api.CommitChain) chainFields {
	fields := chainFields{Commits: make([]HexBytes, len(commitChain.Commits))}
	fields.Certificate, fields.SummitProof = commitChain.EncodeSignatures()
	for index := range commitChain.Commits {
		fields.Commits[index] = commitChain.Commits[index].Append(nil)
	}
	return fields
}

func (f *chainFields) decodeChain(network *chain.Network) (*api.CommitChain, error) {
	return DecodeCommitChain(f.Commits, f.Certificate, f.SummitProof, network)
}

// transferFields are the fields that the id covers: either Nonce or all later ones. The signature is not among them.
type transferFields struct {
	Sender    chain.PublicKey `json:"sender"`
	Recipient chain.PublicKey `json:"recipient"`
	Amount    uint64          `json:"amount"`
	Nonce     *uint64         `json:"nonce,omitempty"`
	// PaymentID is a string, because it can exceed 2^53.
	PaymentID *uint64          `json:"payment_id,omitempty,string"`
	ExpiresAt uint64           `json:"expires_at,omitempty"`
	MaxFee    *uint64          `json:"max_fee,omitempty"`
	Reference *types.Reference `json:"reference,omitempty"`
}

// buildTransferFields returns nil for nil.
func buildTransferFields(signed *transfer.Transfer) *transferFields {
	if signed == nil {
		return nil
	}
	fields := &transferFields{Sender: signed.Sender, Recipient: signed.Recipient, Amount: signed.Amount, ExpiresAt: signed.ExpiresAt}
	if signed.HasNonce() {
		fields.Nonce = &signed.Nonce
	} else {
		fields.PaymentID, fields.MaxFee, fields.Reference = &signed.PaymentID, &signed.MaxFee, &signed.Reference
	}
	return fields
}

// decodeTransfer returns nil for nil.
func (f *transferFields) decodeTransfer() (*transfer.Transfer, error) {
	if f == nil {
		return nil, nil
	}
	signed := &transfer.Transfer{Sender: f.Sender, Recipient: f.Recipient, Amount: f.Amount, ExpiresAt: f.ExpiresAt}
	switch isPresent := []bool{f.PaymentID != nil, f.ExpiresAt != 0, f.MaxFee != nil, f.Reference != nil}; {
	case f.Nonce != nil && !slices.Contains(isPresent, true):
		signed.Nonce = *f.Nonce
	case f.Nonce == nil && !slices.Contains(isPresent, false):
		signed.PaymentID, signed.MaxFee, signed.Reference = *f.PaymentID, *f.MaxFee, *f.Reference
	default:
		return nil, errors.New("transfer must have either nonce, or payment_id, expires_at, max_fee and reference")
	}
	return signed, nil
}

func encodeFile(file any) ([]byte, error) { return finishFile(json.MarshalIndent(file, "", "  ")) }

func finishFile(contents []byte, err error) ([]byte, error) {
	if len(contents) >= MaxFileSize {
		return nil, fmt.Errorf("the proof has %d bytes, and a proof file holds at most %d; with a later anchor and its summary hash, it omits the earlier transitions", len(contents), MaxFileSize)
	}
	return append(contents, '\n'), err
}

func trimByteOrderMark(contents []byte) []byte { return bytes.TrimPrefix(contents, []byte("\ufeff")) }

func parseHeader(contents []byte) (header fileHeader, _ error) {
	if len(contents) > MaxFileSize {
		return header, fmt.Errorf("proof file exceeds the limit of %d bytes", MaxFileSize)
	}
	// Both fields usually come first, so this does not parse a long file.
	var ignored json.RawMessage
	decoder, fields := json.NewDecoder(bytes.NewReader(trimByteOrderMark(contents))), map[string]any{"version": &header.Version, "chain_id": &header.ChainID}
	err := visitFields(decoder, func(name string) (bool, error) {
		destination := cmp.Or[any](fields[name], &ignored)
		delete(fields, name)
		return len(fields) > 0, decoder.Decode(destination)
	})
	if err != nil {
		return header, fmt.Errorf("parse proof file as UTF-8 JSON: %w", err)
	}
	return header, nil
}

// visitFields calls decodeValue, which must consume one value, for each field of the next object, until that returns false.
func visitFields(decoder *json.Decoder, decodeValue func(name string) (continues bool, _ error)) error {
	if opening, err := decoder.Token(); err != nil || opening != json.Delim('{') {
		return cmp.Or(err, errors.New("the value is not an object"))
	}
	for decoder.More() {
		token, err := decoder.Token()
		name, _ := token.(string)
		if err != nil {
			return err
		} else if continues, err := decodeValue(name); err != nil || !continues {
			return err
		}
	}
	return nil
}

// GetFileVersion returns the version that a proof file states, or 0.
func GetFileVersion(contents []byte) int {
	header, _ := parseHeader(contents) // The decoder of the file reports the error.
	return header.Version
}

// IsFile reports whether contents have the layout of a proof file of any chain.
func IsFile(contents []byte) bool {
	var signatures struct {
		chainFields
		CommitChains []chainFields `json:"commit_chains"`
	}
	return json.Unmarshal(trimByteOrderMark(contents), &signatures) == nil && GetFileVersion(contents) != 0 &&
		len(signatures.Certificate)+len(signatures.SummitProof)+len(signatures.CommitChains) > 0
}

type fileFields interface {
	// decodeJSON has the checks of fileio.DecodeJSON.
	decodeJSON(encoded []byte) error
	addTransitions(*membership.History) error
}

func (f *proofFile) decodeJSON(encoded []byte) error  { return fileio.DecodeJSON(encoded, f) }
func (f *expiryFile) decodeJSON(encoded []byte) error { return fileio.DecodeJSON(encoded, f) }

// decodeFile parses a proof file that has one of versions, and adds its transitions to history.
func decodeFile(contents []byte, file fileFields, history *membership.History, versions ...int) error {
	network := history.GetGenesis()
	switch header, err := parseHeader(contents); {
	case err != nil:
		return err
	case !slices.Contains(versions, header.Version):
		return fmt.Errorf("proof file has version %d, expected one of %v", header.Version, versions)
	case header.ChainID != network.ChainID:
		return fmt.Errorf("proof file is for chain id %s, but the genesis has chain id %s", header.ChainID, network.ChainID)
	}
	if err := file.decodeJSON(trimByteOrderMark(contents)); err != nil {
		return fmt.Errorf("parse proof file as UTF-8 JSON: %w", err)
	}
	return file.addTransitions(history)
}

// EncodeFile returns the contents of a proof file.
func (p *Proof) EncodeFile(chainID chain.Hash, history *membership.History) ([]byte, error) {
	file := proofFile{
		ID: p.ID, Transfer: buildTransferFields(p.Transfer), Outcome: p.Outcome, Height: p.Height, Index: p.Index,
		Path: append([]chain.Hash{}, p.Path...), chainFields: buildChainFields(&p.Chain), transitionFields: buildTransitionFields(history, GetFirstCommit(&p.Chain).Height),
	}
	file.fileHeader = fileHeader{file.getExpectedVersion(), chainID}
	return encodeFile(&file)
}

// DecodeFile parses the proof file of a final transfer of the chain of history, to which it adds the
// file's transitions. The caller must Verify the proof.
func DecodeFile(contents []byte, history *membership.History) (*Proof, error) {
	var file proofFile
	if err := decodeFile(contents, &file, history, certificateFileVersion, summitFileVersion); err != nil {
		return nil, err
	}
	if file.Version != file.getExpectedVersion() {
		return nil, fmt.Errorf("proof file has version %d, expected %d", file.Version, file.getExpectedVersion())
	}
	commitChain, chainErr := file.decodeChain(history.GetLatest().Network)
	signed, transferErr := file.Transfer.decodeTransfer()
	if err := errors.Join(chainErr, transferErr); err != nil {
		return nil, err
	}
	return &Proof{
		Entry: api.Entry{ID: file.ID, Outcome: file.Outcome, Transfer: signed}, Position: api.Position{Height: file.Height, Index: file.Index},
		Path: file.Path, Chain: *commitChain,
	}, nil
}
