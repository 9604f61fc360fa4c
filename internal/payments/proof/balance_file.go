package proof

import (
	"fmt"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/membership"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
)

// balanceFile is the file of a Balance. Every value that it states is checked.
type balanceFile struct {
	fileHeader
	Address      chain.PublicKey `json:"address"`
	Opening      *cutoffFields   `json:"opening,omitempty"`
	Closing      cutoffFields    `json:"closing"`
	Entries      []entryFields   `json:"entries,omitempty"`
	EarlierState stateFields     `json:"earlier_state,omitzero"`
	State        stateFields     `json:"state"`
	CommitChains []chainFields   `json:"commit_chains"`
	transitionFields
}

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
	Height        chain.Height     `json:"height"`
	Index         uint32           `json:"index"`
	Time          chain.Timestamp  `json:"time_ms"`
	Transfer      *transferFields  `json:"transfer,omitempty"`
	Outcome       transfer.Outcome `json:"outcome,omitempty"`
	Path          []chain.Hash     `json:"path,omitempty"`
	CollectedFees uint64           `json:"collected_fees,omitempty"`
}

// EncodeFile returns the contents of a proof file. statement is the result of Verify, and commitChains cover the heights of ListHeights.
func (b *Balance) EncodeFile(history *membership.History, statement *Statement, commitChains []*api.CommitChain) ([]byte, error) {
	file := balanceFile{
		fileHeader: fileHeader{BalanceFileVersion, history.GetGenesis().ChainID}, Address: b.Address, Closing: cutoffFields{b.Closing, statement.Closing.Balance},
		EarlierState: buildStateFields(b.EarlierState), State: buildStateFields(b.State), transitionFields: buildTransitionFields(history),
	}
	if b.Opening != nil {
		file.Opening = &cutoffFields{*b.Opening, statement.Opening.Balance}
	}
	for _, commitChain := range commitChains {
		file.CommitChains = append(file.CommitChains, buildChainFields(commitChain))
	}
	for _, entry := range b.Entries {
		file.Entries = append(file.Entries, entryFields{
			entry.Height, entry.Index, entry.Time, buildTransferFields(entry.Transfer), entry.Outcome, entry.Path, entry.CollectedFees,
		})
	}
	return encodeFile(&file)
}

// VerifyBalanceFile returns the proof in a file of the chain of history, what it shows, and the
// lowest threshold of its commit chains, which is at least minimumThreshold.
func VerifyBalanceFile(
	contents []byte, history *membership.History, minimumThreshold chain.Percent,
) (*Balance, *Statement, chain.Percent, error) {
	var file balanceFile
	if err := decodeFile(contents, &file, history, BalanceFileVersion); err != nil {
		return nil, nil, 0, err
	}
	commits, threshold, err := verifyChainFields(file.CommitChains, history, minimumThreshold)
	if err != nil {
		return nil, nil, 0, err
	}
	balance, err := file.decodeBalance()
	if err != nil {
		return nil, nil, 0, err
	}
	statement, err := balance.Verify(history.GetLatest().Network, commits)
	switch {
	case err != nil:
	case file.Closing.Balance != statement.Closing.Balance:
		err = fmt.Errorf("%w: the file states the closing balance %d, but proves %d", chain.ErrInvalid, file.Closing.Balance, statement.Closing.Balance)
	case file.Opening != nil && file.Opening.Balance != statement.Opening.Balance:
		err = fmt.Errorf("%w: the file states the opening balance %d, but proves %d", chain.ErrInvalid, file.Opening.Balance, statement.Opening.Balance)
	}
	return balance, statement, threshold, err
}

func (f *balanceFile) decodeBalance() (*Balance, error) {
	balance := &Balance{Address: f.Address, EarlierState: f.EarlierState.decodeState(), State: f.State.decodeState(), Closing: f.Closing.Cutoff}
	if f.Opening != nil {
		balance.Opening = &f.Opening.Cutoff
	}
	for index, fields := range f.Entries {
		signed, err := fields.Transfer.decodeTransfer()
		if err != nil {
			return nil, fmt.Errorf("entries[%d]: %w", index, err)
		}
		entry := api.HistoryEntry{
			Entry: api.Entry{Outcome: fields.Outcome, Transfer: signed}, Position: api.Position{Height: fields.Height, Index: fields.Index},
			Time: fields.Time, CollectedFees: fields.CollectedFees, Path: fields.Path,
		}
		if signed != nil {
			entry.ID = signed.ComputeID(f.ChainID)
		}
		balance.Entries = append(balance.Entries, entry)
	}
	return balance, nil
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
