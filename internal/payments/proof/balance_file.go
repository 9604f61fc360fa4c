package proof

import (
	"fmt"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/proof/accountproof"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
)

// balanceFile states no balance: each value of the result comes from a proof.
type balanceFile struct {
	fileHeader
	Address      chain.PublicKey `json:"address"`
	State        stateFields     `json:"state"`
	Past         *pastFields     `json:"past,omitempty"`
	CommitChains []chainFields   `json:"commit_chains"`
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

type pastFields struct {
	Time         chain.Timestamp `json:"time_ms"`
	Height       chain.Height    `json:"height"`
	EarlierState stateFields     `json:"earlier_state"`
	Entries      []entryFields   `json:"entries"`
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

// EncodeFile returns the contents of a proof file. commitChains must cover the heights of ListHeights.
func (b *Balance) EncodeFile(chainID chain.Hash, commitChains []*api.CommitChain) ([]byte, error) {
	file := balanceFile{fileHeader: fileHeader{BalanceFileVersion, chainID}, Address: b.Address, State: buildStateFields(b.State)}
	for _, commitChain := range commitChains {
		file.CommitChains = append(file.CommitChains, buildChainFields(commitChain))
	}
	if past := b.Past; past != nil {
		file.Past = &pastFields{past.Time, past.Height, buildStateFields(past.EarlierState), make([]entryFields, len(past.Entries))}
		for index, entry := range past.Entries {
			file.Past.Entries[index] = entryFields{
				entry.Height, entry.Index, entry.Time, buildTransferFields(entry.Transfer), entry.Outcome, entry.Path, entry.CollectedFees,
			}
		}
	}
	return encodeFile(&file)
}

// VerifyBalanceFile returns the proof in a file of network, the state that it shows, and the
// lowest threshold of its commit chains, which is at least minimumThreshold.
func VerifyBalanceFile(
	contents []byte, network *chain.Network, verifier chain.Verifier, minimumThreshold chain.Percent,
) (*Balance, accountproof.Account, chain.Percent, error) {
	var file balanceFile
	if err := decodeFile(contents, &file, network, BalanceFileVersion); err != nil {
		return nil, accountproof.Account{}, 0, err
	}
	commits, threshold, err := verifyChainFields(file.CommitChains, network, verifier, minimumThreshold)
	if err != nil {
		return nil, accountproof.Account{}, 0, err
	}
	balance, err := file.decodeBalance()
	if err != nil {
		return nil, accountproof.Account{}, 0, err
	}
	account, err := balance.Verify(network, commits)
	return balance, account, threshold, err
}

func (f *balanceFile) decodeBalance() (*Balance, error) {
	balance := &Balance{Address: f.Address, State: f.State.decodeState()}
	if f.Past == nil {
		return balance, nil
	}
	balance.Past = &PastBalance{Time: f.Past.Time, Height: f.Past.Height, EarlierState: f.Past.EarlierState.decodeState()}
	for index, fields := range f.Past.Entries {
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
		balance.Past.Entries = append(balance.Past.Entries, entry)
	}
	return balance, nil
}

// verifyChainFields returns the commits of all chains and their lowest threshold.
func verifyChainFields(
	chains []chainFields, network *chain.Network, verifier chain.Verifier, minimumThreshold chain.Percent,
) (map[chain.Height]*chain.Commit, chain.Percent, error) {
	commits, lowest := map[chain.Height]*chain.Commit{}, chain.MaxThreshold
	for _, fields := range chains {
		commitChain, err := fields.decodeChain(network)
		if err != nil {
			return nil, 0, err
		}
		threshold, err := VerifyCommitChain(network, verifier, commitChain, minimumThreshold)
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
