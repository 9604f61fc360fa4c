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
)

// BalanceFile is the file of a Balance. Every value that it states is checked.
type BalanceFile struct {
	fileHeader
	Address      chain.PublicKey `json:"address"`
	Opening      *cutoffFields   `json:"opening,omitempty"`
	Closing      cutoffFields    `json:"closing"`
	EarlierState stateFields     `json:"earlier_state,omitzero"`
	State        stateFields     `json:"state"`
	CommitChains []chainFields   `json:"commit_chains"`
	transitionFields
	// entries has the field of that name, which is encoded and decoded one element at a time.
	entries []api.HistoryEntry
}

const (
	// MaxStatementLength limits the entries between the states that enclose a statement.
	MaxStatementLength = 400_000
	// typicalEntrySize is that of an encoded entry whose block has many.
	typicalEntrySize = 560
)

type cutoffFields struct {
	Cutoff
	Balance uint64 `json:"balance"`
}

type stateFields struct {
	CommitHeight chain.Height `json:"commit_height"`
	Proof        HexBytes     `json:"proof"`
}

func buildStateFields(state api.AccountProof) stateFields {
	return stateFields{state.CommitHeight, state.Encoded}
}

func (f stateFields) decodeState() api.AccountProof {
	return api.AccountProof{CommitHeight: f.CommitHeight, Encoded: f.Proof}
}

type entryFields struct {
	Height   chain.Height     `json:"height"`
	Index    uint32           `json:"index"`
	Time     chain.Timestamp  `json:"time_ms"`
	Transfer *transferFields  `json:"transfer,omitempty"`
	Outcome  transfer.Outcome `json:"outcome,omitempty"`
	Path     []chain.Hash     `json:"path,omitempty"`
	// SharedCount is the number of hashes at the end of the previous entry's whole path that follow Path.
	SharedCount   uint8  `json:"shared_count,omitempty"`
	CollectedFees uint64 `json:"collected_fees,omitempty"`
}

// EncodeFile returns the contents of a proof file. statement is the result of Verify, and commitChains cover the heights of ListHeights.
func (b *Balance) EncodeFile(history *membership.History, statement *Statement, commitChains []*api.CommitChain) ([]byte, error) {
	if len(b.Entries) > MaxStatementLength {
		return nil, fmt.Errorf("the proof has %d entries, and a proof file holds at most %d", len(b.Entries), MaxStatementLength)
	}
	file := BalanceFile{
		fileHeader: fileHeader{BalanceFileVersion, history.GetGenesis().ChainID}, Address: b.Address, Closing: cutoffFields{b.Closing, statement.Closing.Balance},
		EarlierState: buildStateFields(b.EarlierState), State: buildStateFields(b.State),
	}
	if b.Opening != nil {
		file.Opening = &cutoffFields{*b.Opening, statement.Opening.Balance}
	}
	// The spendable balance is that in the block after Closing, which can precede every commit.
	firstHeight := b.Closing.Height + 1
	for _, commitChain := range commitChains {
		file.CommitChains = append(file.CommitChains, buildChainFields(commitChain))
		firstHeight = min(firstHeight, GetFirstCommit(commitChain).Height)
	}
	file.transitionFields = buildTransitionFields(history, firstHeight)
	encoded, err := json.Marshal(&file)
	contents := bytes.NewBuffer(slices.Grow(bytes.TrimSuffix(encoded, []byte("}")), len(b.Entries)*typicalEntrySize))
	contents.WriteString(`,"entries":[` + "\n")
	encoder := json.NewEncoder(contents)
	var previousPath []chain.Hash
	for index, entry := range b.Entries {
		ownPath, sharedCount := entry.Path, uint8(0)
		for ; len(ownPath) > 0 && len(previousPath) > 0 && ownPath[len(ownPath)-1] == previousPath[len(previousPath)-1]; sharedCount++ {
			ownPath, previousPath = ownPath[:len(ownPath)-1], previousPath[:len(previousPath)-1]
		}
		if previousPath = entry.Path; index > 0 {
			contents.WriteByte(',')
		}
		err = cmp.Or(err, encoder.Encode(entryFields{entry.Height, entry.Index, entry.Time, buildTransferFields(entry.Transfer), entry.Outcome, ownPath, sharedCount, entry.CollectedFees}))
	}
	return finishFile(append(contents.Bytes(), "]}"...), err)
}

func (f *BalanceFile) decodeJSON(encoded []byte) error {
	if err := fileio.ValidateJSON(encoded); err != nil {
		return err
	}
	decoder, otherFields := json.NewDecoder(bytes.NewReader(encoded)), map[string]*json.RawMessage{}
	decoder.DisallowUnknownFields()
	err := visitFields(decoder, func(name string) (bool, error) {
		if name == "entries" {
			return true, f.decodeEntries(decoder)
		}
		otherFields[name] = new(json.RawMessage)
		return true, decoder.Decode(otherFields[name])
	})
	remainder, encodingErr := json.Marshal(otherFields)
	return cmp.Or(err, encodingErr, fileio.DecodeJSON(remainder, f))
}

func (f *BalanceFile) decodeEntries(decoder *json.Decoder) error {
	if opening, err := decoder.Token(); err != nil || opening != json.Delim('[') {
		return cmp.Or(err, errors.New("entries is not a list"))
	}
	for path := []chain.Hash(nil); decoder.More(); {
		var fields entryFields
		err := decoder.Decode(&fields)
		signed, transferErr := fields.Transfer.decodeTransfer()
		if sharedCount := int(fields.SharedCount); sharedCount > len(path) || len(fields.Path)+sharedCount > transfer.MaxPathLength {
			err = fmt.Errorf("the path has %d hashes and shares %d of %d", len(fields.Path), sharedCount, len(path))
		} else if len(f.entries) == MaxStatementLength {
			err = fmt.Errorf("a file has at most %d", MaxStatementLength)
		}
		if err = cmp.Or(err, transferErr); err != nil {
			return fmt.Errorf("entries[%d]: %w", len(f.entries), err)
		}
		path = slices.Concat(fields.Path, path[len(path)-int(fields.SharedCount):])
		f.entries = append(f.entries, api.HistoryEntry{
			Entry: api.Entry{Outcome: fields.Outcome, Transfer: signed}, Position: api.Position{Height: fields.Height, Index: fields.Index},
			Time: fields.Time, CollectedFees: fields.CollectedFees, Path: path,
		})
	}
	_, err := decoder.Token()
	return err
}

// DecodeBalanceFile parses a balance file of the chain of history, to which it adds the file's transitions. The caller must Verify it.
func DecodeBalanceFile(contents []byte, history *membership.History) (*BalanceFile, error) {
	file := new(BalanceFile)
	return file, decodeFile(contents, file, history, BalanceFileVersion)
}

// Verify returns the proof in the file, what it shows, and the lowest threshold of its commit chains, which is at least minimumThreshold.
func (f *BalanceFile) Verify(history *membership.History, minimumThreshold chain.Percent) (*Balance, *Statement, chain.Percent, error) {
	commits, threshold, err := verifyChainFields(f.CommitChains, history, minimumThreshold)
	if err != nil {
		return nil, nil, 0, err
	}
	balance := f.buildBalance()
	statement, err := balance.Verify(history.GetLatest().Network, commits)
	switch first := history.GetFirstEntry().Network; {
	case err != nil:
	case statement.Closing.Height+1 < first.FirstHeight:
		err = fmt.Errorf("%w: the state at height %d is from before epoch %d, at which the file starts", chain.ErrInvalid, statement.Closing.Height, first.Epoch)
	case f.Closing.Balance != statement.Closing.Balance:
		err = fmt.Errorf("%w: the file states the closing balance %d, but proves %d", chain.ErrInvalid, f.Closing.Balance, statement.Closing.Balance)
	case f.Opening != nil && f.Opening.Balance != statement.Opening.Balance:
		err = fmt.Errorf("%w: the file states the opening balance %d, but proves %d", chain.ErrInvalid, f.Opening.Balance, statement.Opening.Balance)
	}
	return balance, statement, threshold, err
}

func (f *BalanceFile) buildBalance() *Balance {
	balance := &Balance{Address: f.Address, EarlierState: f.EarlierState.decodeState(), State: f.State.decodeState(), Entries: f.entries, Closing: f.Closing.Cutoff}
	if f.Opening != nil {
		balance.Opening = &f.Opening.Cutoff
	}
	for index := range f.entries {
		if entry := &f.entries[index]; entry.Transfer != nil {
			entry.ID = entry.Transfer.ComputeID(f.ChainID)
		}
	}
	return balance
}

// verifyChainFields returns the commits of all chains and their lowest threshold.
func verifyChainFields(
	chains []chainFields, history *membership.History, minimumThreshold chain.Percent,
) (map[chain.Height]*chain.Commit, chain.Percent, error) {
	commits, lowest := map[chain.Height]*chain.Commit{}, chain.MaxThreshold
	for _, fields := range chains {
		commitChain, err := fields.decodeChain(history.GetLatest().Network)
		if err != nil {
			return nil, 0, err
		}
		threshold, err := VerifyCommitChain(history, commitChain, minimumThreshold)
		if err != nil {
			return nil, 0, err
		}
		for index := range commitChain.Commits {
			commits[commitChain.Commits[index].Height] = &commitChain.Commits[index]
		}
		commits[commitChain.GetSignedCommit().Height], lowest = commitChain.GetSignedCommit(), min(lowest, threshold)
	}
	return commits, lowest, nil
}
