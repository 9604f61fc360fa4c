package testkit

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/codec"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
	"github.com/bulrush-network/bulrush/internal/replica/application"
	"github.com/bulrush-network/bulrush/internal/storage"
)

// ForgedPrefix starts the entries that stand for a transfer with a bad signature.
const ForgedPrefix = "forged"

// AmbiguousPrefix starts the entries that stand for a valid transfer that earlier builds may have rejected.
const AmbiguousPrefix = "ambiguous"

// Payload is a list of opaque entries.
type Payload struct {
	Entries []string
	// VerifiedBytes is the size of the parts that ValidatePayload has checked.
	VerifiedBytes int
	encoded       []byte
	// isTrusted is set if execution omits the check for forged entries, and isVoid if it found one.
	isTrusted, isVoid bool
	// hasEmptyCommit is set if the adopted commit drops every entry, and dropsEntries if execution does.
	hasEmptyCommit, dropsEntries bool
}

// NewPayload returns the payload that holds entries.
func NewPayload(entries ...string) *Payload {
	return &Payload{Entries: entries, encoded: appendEntries(nil, entries)}
}

// GetBytes implements application.Payload.
func (p *Payload) GetBytes() []byte { return p.encoded }

// Version3Prefix starts the first entry of a payload that is valid only from rules version 3 on.
const Version3Prefix = "version-3-"

// GetMinRulesVersion implements application.Payload.
func (p *Payload) GetMinRulesVersion() chain.RulesVersion {
	if len(p.Entries) != 0 && strings.HasPrefix(p.Entries[0], Version3Prefix) {
		return chain.RulesVersion3
	}
	return chain.RulesVersion0
}

// AdoptCommit implements application.Payload.
func (p *Payload) AdoptCommit(commit *chain.Commit) {
	p.isTrusted = commit.OutcomeRoot != computeOutcomeRoot(commit.BlockID, make([]byte, len(p.Entries)))
	p.hasEmptyCommit = commit.OutcomeCount == 0
}

// HasAmbiguousVerdict implements application.Payload.
func (p *Payload) HasAmbiguousVerdict(rules chain.RulesVersion) bool {
	return rules <= chain.RulesVersion2 && slices.ContainsFunc(p.Entries, func(entry string) bool { return strings.HasPrefix(entry, AmbiguousPrefix) })
}

// IsVoid implements application.Payload.
func (p *Payload) IsVoid() bool { return p.isVoid }

// checkEntries sets p.isVoid and p.dropsEntries, as the first execution of block does. rejectsAmbiguous is Application.RejectsAmbiguousEntries.
func (p *Payload) checkEntries(block *chain.Block, rejectsAmbiguous bool) {
	p.isVoid = block.Rules >= chain.RulesVersion1 && !p.isTrusted && slices.ContainsFunc(p.Entries, isForged)
	p.dropsEntries = p.isVoid || (p.hasEmptyCommit || rejectsAmbiguous && !p.isTrusted) && p.HasAmbiguousVerdict(block.Rules)
}

func appendEntries(buffer []byte, entries []string) []byte {
	for _, entry := range entries {
		buffer = codec.AppendPrefixed(buffer, []byte(entry))
	}
	return buffer
}

func readEntries(reader *codec.Reader) (entries []string, err error) {
	for reader.Len() > 0 {
		entries = append(entries, string(reader.ReadPrefixed(chain.MaxPayloadLimit)))
	}
	return entries, reader.Finish()
}

// PadEntry extends name to at least size bytes. The padding takes space in payloads but not in the state.
func PadEntry(name string, size int) string {
	return name + strings.Repeat("\x00", max(0, size-len(name)))
}

func trimPadding(entry string) string {
	name, _, _ := strings.Cut(entry, "\x00")
	return name
}

func isForged(entry string) bool { return strings.HasPrefix(entry, ForgedPrefix) }

// Application is a fake application.Application. Its state is the list of
// executed entries; an entry that is already in the list is dropped. The state at
// each multiple of the snapshot interval becomes a snapshot, and durable, when
// the next block is executed.
type Application struct {
	// BeforeFlush, if set, is called before the state is written to the file system.
	BeforeFlush func() error
	// TrustedCount is the number of blocks that Execute has applied without the check for forged entries.
	TrustedCount int
	// SendsTopUps enables CollectTopUp.
	SendsTopUps bool
	// RejectsAmbiguousEntries makes a block with an entry of AmbiguousPrefix void, as an earlier build may.
	RejectsAmbiguousEntries bool

	network    *chain.Network
	fileSystem storage.FS
	statePath  string
	commit     chain.Commit
	executed   []string
	isExecuted map[string]bool
	// durableHeight is the height of the state in the file system.
	durableHeight chain.Height

	// speculated is the chain of speculatively executed blocks above commit.
	speculated []speculatedBlock

	// uncollected are the accepted entries since the last batch or top-up.
	accepted, uncollected []string
	holds                 holdState
	forwarded             map[transport.PeerID][]string

	snapshotMutex sync.Mutex
	snapshots     []*snapshot
	// checkpointSnapshotHeight is Commit.SnapshotHeight of the last block that has ended an era.
	checkpointSnapshotHeight chain.Height
}

var _ application.Application = (*Application)(nil)

// NewApplication returns an application at the genesis state that stores nothing.
func NewApplication(network *chain.Network) *Application {
	return &Application{
		network: network, commit: network.GetGenesisCommit(),
		isExecuted: map[string]bool{}, forwarded: map[transport.PeerID][]string{},
	}
}

// OpenApplication returns an application that keeps its state in directory.
func OpenApplication(network *chain.Network, fileSystem storage.FS, directory string) (*Application, error) {
	app := NewApplication(network)
	app.fileSystem, app.statePath = fileSystem, filepath.Join(directory, "state")
	if err := fileSystem.CreateDirectory(directory); err != nil {
		return nil, err
	}
	// As in the ledger: a stopped process may have left a rename that is visible but not durable.
	if err := fileSystem.SyncDirectory(directory); err != nil {
		return nil, err
	}
	state, err := storage.ReadFile(fileSystem, app.statePath)
	if errors.Is(err, fs.ErrNotExist) {
		return app, nil
	} else if err != nil {
		return nil, err
	}
	return app, app.loadStateFile(state)
}

// IsExecuted reports whether entry was executed.
func (a *Application) IsExecuted(entry string) bool { return a.isExecuted[trimPadding(entry)] }

// DamageState makes this application, unlike all others, drop entry.
func (a *Application) DamageState(entry string) { a.isExecuted[entry] = true }

// DecodePayload implements application.Executor.
func (a *Application) DecodePayload(encoded []byte) (application.Payload, error) {
	entries, err := readEntries(codec.NewReader(encoded))
	if err != nil {
		return nil, err
	}
	return &Payload{Entries: entries, encoded: encoded}, nil
}

// AddCheckHints implements application.Executor. This application has none.
func (a *Application) AddCheckHints(application.Payload, chain.RulesVersion, int) {}

// PrecheckPayload implements application.Executor.
func (a *Application) PrecheckPayload(encoded []byte) (application.Payload, error) {
	return a.DecodePayload(encoded)
}

// ValidatePayload implements application.Executor.
func (a *Application) ValidatePayload(encoded []byte) (application.Payload, error) {
	payload, err := a.DecodePayload(encoded)
	if err == nil && slices.ContainsFunc(payload.(*Payload).Entries, isForged) {
		return nil, fmt.Errorf("%w: payload has a forged entry", chain.ErrInvalid)
	}
	if err == nil {
		payload.(*Payload).VerifiedBytes = len(encoded)
	}
	return payload, err
}

// Execute implements application.Executor. The outcome of an entry is one byte: 1 if it was applied, 0 if it was dropped.
func (a *Application) Execute(block *chain.Block, payload application.Payload) (chain.Commit, []byte, error) {
	if block.Height != a.commit.Height+1 || block.Parent != a.commit.BlockID {
		return chain.Commit{}, nil, fmt.Errorf("block %s at height %d does not extend block %s at height %d", block.ID, block.Height, a.commit.BlockID, a.commit.Height)
	}
	parent := a.commit
	var snapshotRoot chain.Hash
	if a.isSnapshotHeight(parent.Height) {
		var err error
		if snapshotRoot, err = a.takeSnapshot(); err != nil {
			return chain.Commit{}, nil, err
		}
	}
	var outcomes []byte
	if payload.(*Payload).checkEntries(block, a.RejectsAmbiguousEntries); payload.(*Payload).isTrusted {
		a.TrustedCount++
	}
	for _, entry := range payload.(*Payload).Entries {
		entry = strings.Clone(trimPadding(entry))
		isNew := !a.isExecuted[entry] && !payload.(*Payload).dropsEntries
		outcomes = codec.AppendBool(outcomes, isNew)
		if isNew {
			a.isExecuted[entry], a.executed = true, append(a.executed, entry)
		}
	}
	commit := buildCommit(a.network, parent, block, outcomes)
	if a.isSnapshotHeight(parent.Height) {
		commit.SnapshotHeight, commit.SnapshotRoot = parent.Height, snapshotRoot
	}
	a.commit = commit
	if block.IsLastOfEra() {
		a.checkpointSnapshotHeight = commit.SnapshotHeight
	}
	if len(a.speculated) != 0 && a.speculated[0].commit == commit {
		a.speculated = a.speculated[1:]
	} else {
		a.speculated = nil
	}
	return commit, outcomes, nil
}

func computeOutcomeRoot(blockID chain.Hash, outcomes []byte) chain.Hash {
	return chain.HashParts(chain.DomainCommit, blockID[:], outcomes)
}

// VerifyOutcomes implements application.Executor.
func (a *Application) VerifyOutcomes(commit *chain.Commit, _, outcomes []byte) error {
	if computeOutcomeRoot(commit.BlockID, outcomes) != commit.OutcomeRoot {
		return fmt.Errorf("%w: outcomes do not match the commit at height %d", chain.ErrInvalid, commit.Height)
	}
	return nil
}

// GetLastCommit implements application.Executor.
func (a *Application) GetLastCommit() chain.Commit { return a.commit }

// GetRetainedHeight implements application.Executor.
func (a *Application) GetRetainedHeight() chain.Height {
	if len(a.snapshots) == 0 {
		return a.durableHeight
	}
	return min(a.durableHeight, a.snapshots[0].height)
}

// GetDiskUsage implements application.Executor. Replacing the state file needs space for two.
func (a *Application) GetDiskUsage() int64 {
	if len(a.snapshots) == 0 {
		return 0
	}
	return 2 * int64(len(a.snapshots[len(a.snapshots)-1].state))
}

func (a *Application) loadState(state []byte) error {
	reader := codec.NewReader(state)
	commit := chain.ReadCommit(reader)
	entries, err := readEntries(reader)
	if err != nil {
		return fmt.Errorf("decode application state: %w", err)
	}
	a.commit, a.durableHeight, a.executed = commit, commit.Height, entries
	clear(a.isExecuted)
	a.speculated = nil
	for _, entry := range entries {
		a.isExecuted[entry] = true
	}
	a.snapshotMutex.Lock()
	defer a.snapshotMutex.Unlock()
	a.snapshots = []*snapshot{newSnapshot(commit.Height, bytes.Clone(state))}
	return nil
}

func (a *Application) writeState(state []byte, older ...*snapshot) error {
	if a.fileSystem == nil {
		return nil
	}
	return storage.WriteFile(a.fileSystem, a.statePath, a.encodeStateFile(state, older))
}
