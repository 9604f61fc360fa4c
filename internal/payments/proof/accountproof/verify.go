package accountproof

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/codec"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
)

// MaxSize limits an encoded proof. Only that of an absent address can exceed 10 KB.
const MaxSize = 1 << 20

// The first byte of a proof says which state it shows.
const (
	kindCurrent = iota + 1
	kindSnapshot
	kindActivation
)

// Account is the proved state of one address after the block at Height.
type Account struct {
	Height chain.Height
	// Time is that of the block, or 0 if IsActivation is set.
	Time chain.Timestamp
	// IsActivation is set for the last state before rules version 2, which is the genesis of a chain that began with it.
	IsActivation bool

	// The remaining fields are zero unless Exists is set.
	Exists  bool
	Index   uint32
	Balance uint64
	// IsGenesisAccount is set for an account to which Parameters.LockMinimumBalance does not apply.
	IsGenesisAccount bool
	// EntryCount is the number of the account's history entries since the activation.
	EntryCount uint64
	// Nonce is the number of the account's ordered transfers before the activation. It is zero unless IsActivation is set.
	Nonce uint64
}

// Verify checks the proof of address against commit, which the caller must have proved. The prover
// chooses the state, so the caller must check Account.Height. Errors wrap chain.ErrInvalid.
func Verify(commit *chain.Commit, address chain.PublicKey, encoded []byte) (Account, error) {
	if len(encoded) > MaxSize {
		return Account{}, fmt.Errorf("%w account proof: it has %d bytes, expected at most %d", chain.ErrInvalid, len(encoded), MaxSize)
	}
	reader := proofReader{codec.NewReader(encoded)}
	account := reader.verifyAccount(commit, address)
	if err := reader.Finish(); err != nil {
		return Account{}, fmt.Errorf("%w account proof for the commit at height %d: %w", chain.ErrInvalid, commit.Height, err)
	}
	return account, nil
}

// proofReader checks a proof as it reads it. After a failure its results are meaningless.
type proofReader struct{ *codec.Reader }

func (r proofReader) readPath() []chain.Hash {
	path := make([]chain.Hash, r.ReadCount(transfer.MaxPathLength, hashSize))
	for index := range path {
		path[index] = chain.ReadHash(r.Reader)
	}
	return path
}

func (r proofReader) verifyRoots(commit *chain.Commit) *Changes {
	changes := ReadRoots(r.Reader)
	if changes.ComputeStateRoot() != commit.StateRoot {
		r.Failf("the roots do not match the state root")
	}
	return changes
}

func (r proofReader) verifyAccount(commit *chain.Commit, address chain.PublicKey) (account Account) {
	var baseRoot chain.Hash
	changes := noChanges
	kind := r.ReadUint8()
	switch kind {
	case kindCurrent:
		changes = r.verifyRoots(commit)
		baseRoot = changes.baseRoot
	case kindActivation:
		baseRoot = r.verifyRoots(commit).activationRoot
	case kindSnapshot:
		baseRoot = commit.SnapshotRoot
	default:
		r.Failf("kind is %d, expected %d to %d", kind, kindCurrent, kindActivation)
	}
	base := readSummary(r.Reader)
	if base.ComputeHash() != baseRoot || base.ChunkSize == 0 {
		r.Failf("the summary of the state at height %d does not match its root", base.Height)
	}
	// The transitions limit the commits of a retired set, so its keys cannot prove a later state.
	if base.Height > commit.Height || base.Time > commit.Time {
		r.Failf("the state at height %d with the time %d ms is later than the commit", base.Height, base.Time)
	}
	if r.Err() != nil {
		return Account{}
	}
	account = Account{Height: base.Height, Time: base.Time, IsActivation: kind == kindActivation}
	if kind == kindCurrent {
		account.Height, account.Time = commit.Height, commit.Time
	}
	if account.Index, account.Exists = r.verifyIndex(base, changes, address); !account.Exists {
		return account
	}
	record := codec.NewReader(r.verifyRecord(base, changes, account.Index))
	balance, counter := record.ReadUint64(), record.ReadUint64()
	account.Balance, account.EntryCount = balance, GetEntryCount(counter)
	account.IsGenesisAccount = account.Index < base.GenesisCount
	if account.IsActivation {
		account.Nonce = counter
	}
	return account
}

func (r proofReader) verifyIndex(base *Summary, changes *Changes, address chain.PublicKey) (index uint32, exists bool) {
	if isInBase := r.ReadBool(); isInBase {
		index = r.ReadUint32()
		if index >= base.AccountCount || !bytes.Equal(r.verifyItem(base, base.locateAddress(index)), address[:]) {
			r.Failf("account %d of %d does not have the address %s", index, base.AccountCount, address)
		}
		return index, true
	}
	for depth := range LevelCount {
		if value := r.verifyKey(createdFormat, changes.created[depth].getRoot(), depth, address[:]); value != nil {
			return binary.BigEndian.Uint32(value), true
		}
	}
	r.verifyAbsence(base, address)
	return 0, false
}

func (r proofReader) verifyRecord(base *Summary, changes *Changes, index uint32) []byte {
	for depth := range LevelCount {
		if value := r.verifyKey(changedFormat, changes.changed[depth].getRoot(), depth, encodeChangedKey(index)); value != nil {
			return value
		}
	}
	if index >= base.AccountCount {
		r.Failf("account %d has no record among the changes or the %d accounts of the base", index, base.AccountCount)
		return nil
	}
	return r.verifyItem(base, base.locateRecord(index))
}
