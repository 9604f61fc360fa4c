// Package convert converts between the types of package api and the protobuf
// messages of the client API. The server and the client share it. Decoders
// accept untrusted input and return errors that name the field.
package convert

import (
	"encoding"
	"errors"
	"fmt"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/proof"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
	bulrushv1 "github.com/bulrush-network/bulrush/proto/bulrush/v1"
)

// ParseField parses text into destination. The error starts with the field's name.
func ParseField(destination encoding.TextUnmarshaler, text, name string) error {
	if err := destination.UnmarshalText([]byte(text)); err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	return nil
}

// EncodeList applies encode to every element.
func EncodeList[Value, Message any](values []Value, encode func(*Value) Message) []Message {
	messages := make([]Message, len(values))
	for index := range values {
		messages[index] = encode(&values[index])
	}
	return messages
}

// DecodeList applies decode to every element. The error starts with the field's name and the index.
func DecodeList[Message, Value any](messages []Message, name string, decode func(Message) (Value, error)) ([]Value, error) {
	values := make([]Value, len(messages))
	for index, message := range messages {
		var err error
		if values[index], err = decode(message); err != nil {
			return nil, fmt.Errorf("%s[%d]: %w", name, index, err)
		}
	}
	return values, nil
}

func encodeEntry(entry *api.Entry) *bulrushv1.Entry {
	return &bulrushv1.Entry{Id: entry.ID.String(), Outcome: entry.Outcome.String(), Transfer: EncodeTransfer(entry.Transfer)}
}

func decodeEntry(message *bulrushv1.Entry) (entry api.Entry, err error) {
	if message.GetTransfer() != nil {
		signed, err := DecodeTransfer(message.GetTransfer())
		if err != nil {
			return entry, err
		}
		entry.Transfer = &signed
	}
	err = errors.Join(ParseField(&entry.ID, message.GetId(), "id"), ParseField(&entry.Outcome, message.GetOutcome(), "outcome"))
	return entry, err
}

// EncodeHistoryEntry encodes an entry of network.
func EncodeHistoryEntry(entry *api.HistoryEntry, network *chain.Network) *bulrushv1.PositionedEntry {
	message := &bulrushv1.PositionedEntry{
		Height: uint64(entry.Height), Index: entry.Index, Path: encodePath(entry.Path), BlockTimeMs: uint64(entry.Time), CollectedFees: entry.CollectedFees,
	}
	if entry.CollectedFees == 0 {
		message.Entry, message.Fee = encodeEntry(&entry.Entry), proof.GetTransferFee(network, entry)
	}
	return message
}

// DecodeHistoryEntry is the inverse of EncodeHistoryEntry.
func DecodeHistoryEntry(message *bulrushv1.PositionedEntry) (entry api.HistoryEntry, err error) {
	entry.Position = api.Position{Height: chain.Height(message.GetHeight()), Index: message.GetIndex()}
	entry.Time, entry.CollectedFees = chain.Timestamp(message.GetBlockTimeMs()), message.GetCollectedFees()
	if entry.CollectedFees != 0 {
		return entry, nil
	}
	if entry.Entry, err = decodeEntry(message.GetEntry()); err == nil {
		entry.Path, err = decodePath(message.GetPath())
	}
	return entry, err
}

// EncodePosition returns nil for a nil position.
func EncodePosition(position *api.Position) *bulrushv1.Position {
	if position == nil {
		return nil
	}
	return &bulrushv1.Position{Height: uint64(position.Height), Index: position.Index}
}

// DecodePosition returns the zero position for a nil message.
func DecodePosition(message *bulrushv1.Position) api.Position {
	return api.Position{Height: chain.Height(message.GetHeight()), Index: message.GetIndex()}
}

// EncodeBlock encodes a block of network.
func EncodeBlock(block *api.Block, network *chain.Network) *bulrushv1.Block {
	return &bulrushv1.Block{
		Height: uint64(block.Commit.Height), Hash: block.Commit.BlockID.String(), Era: uint64(block.Era), Round: uint32(block.Round),
		Proposer: uint32(block.Proposer), ThresholdPercent: uint32(block.Threshold), Commit: encodeCommit(&block.Commit),
		Entries: EncodeList(block.Entries, encodeEntry), Header: block.Header,
		BlockTimeMs: uint64(block.Commit.Time), Fee: proof.GetFee(network, &block.Commit),
	}
}

// DecodeBlock takes the height and the hash from the block's commit.
func DecodeBlock(message *bulrushv1.Block) (*api.Block, error) {
	commit, commitErr := proof.DecodeCommit(message.GetCommit())
	entries, entriesErr := decodeBlockEntries(message)
	return &api.Block{
		Commit: commit, Era: chain.Era(message.GetEra()), Round: chain.Round(message.GetRound()), Proposer: chain.ValidatorIndex(message.GetProposer()),
		Threshold: decodePercent(message.GetThresholdPercent()), Entries: entries, Header: message.GetHeader(),
	}, errors.Join(commitErr, entriesErr)
}

func encodeCommit(commit *chain.Commit) []byte {
	return commit.Append(make([]byte, 0, chain.MaxCommitSize))
}

// EncodeCommitChain encodes commitChain.
func EncodeCommitChain(commitChain *api.CommitChain) *bulrushv1.CommitChain {
	message := &bulrushv1.CommitChain{Commits: EncodeList(commitChain.Commits, encodeCommit)}
	message.Certificate, message.SummitProof = commitChain.EncodeSignatures()
	return message
}

// DecodeCommitChain does not verify the chain.
func DecodeCommitChain(message *bulrushv1.CommitChain, network *chain.Network) (*api.CommitChain, error) {
	if count := len(message.GetCommits()); count > api.MaxCommitChainLength {
		return nil, fmt.Errorf("commit chain has %d commits, expected at most %d", count, api.MaxCommitChainLength)
	}
	return proof.DecodeCommitChain(message.GetCommits(), message.GetCertificate(), message.GetSummitProof(), network)
}

// EncodeAccount encodes account.
func EncodeAccount(account api.Account) *bulrushv1.GetAccountResponse {
	return &bulrushv1.GetAccountResponse{
		Exists: account.Exists, Balance: account.Balance, SpendableBalance: account.Balance - account.LockedBalance,
		EntryCount: account.EntryCount, Height: uint64(account.Height), BlockTimeMs: uint64(account.Time),
	}
}

// EncodeAccountProof returns nil for the zero value.
func EncodeAccountProof(accountProof api.AccountProof) *bulrushv1.AccountProof {
	if accountProof.Encoded == nil {
		return nil
	}
	return &bulrushv1.AccountProof{CommitHeight: uint64(accountProof.CommitHeight), Proof: accountProof.Encoded}
}

func decodePercent(percent uint32) chain.Percent {
	return chain.Percent(min(percent, uint32(chain.MaxThreshold)))
}
