// Package home defines a node's home directory:
//
//	config.toml    configuration
//	node.key       private key
//	next.key       replaces node.key once the chain has rotated to it
//	genesis.json   network definition
//	accounts.bin   genesis accounts, needed whenever data/ledger is empty
//	data/signing   write-ahead log, which is the signing state
//	data/epochs    proofs of the changes of the validator set
//	data/blocks, data/ledger, data/index, data/addresses.json, data/faucet-grants.jsonl
//	data/archive   marks the data of an archive
//	data/format-version, see package migrate
//	retired-ID     marks a home that was exported, and no longer signs for that chain id
//	recovered      marks a home whose key may have signed elsewhere
//	lock           held by the one process that has the home open
package home

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/gofrs/flock"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/genesis"
	"github.com/bulrush-network/bulrush/internal/crypto/keys"
	"github.com/bulrush-network/bulrush/internal/node/config"
	"github.com/bulrush-network/bulrush/internal/replica"
	"github.com/bulrush-network/bulrush/internal/storage"
	"github.com/bulrush-network/bulrush/internal/storage/epochstore"
	"github.com/bulrush-network/bulrush/internal/storage/fileio"
	"github.com/bulrush-network/bulrush/internal/storage/wal"
)

// Paths relative to the home directory.
const (
	ConfigFile       = "config.toml"
	KeyFile          = "node.key"
	NextKeyFile      = "next.key"
	DataDirectory    = "data"
	SigningDirectory = "data/signing"
	BlocksDirectory  = "data/blocks"
	LedgerDirectory  = "data/ledger"
	EpochsDirectory  = "data/epochs"
	IndexDirectory   = "data/index"
	AddressesFile    = "data/addresses.json"
	FaucetGrantsFile = "data/faucet-grants.jsonl"
	lockFile         = "lock"
)

// ErrInUse reports a directory that another process has locked.
var ErrInUse = errors.New("in use by another process")

// Home is an open home directory. Only one process can have it open.
type Home struct {
	Directory string
	Config    config.Config
	Key       *keys.PrivateKey
	Genesis   *genesis.Document
	// Network is the latest epoch at Open, and its GetLatest the current one.
	Network *chain.Network
	Epochs  *epochstore.Store
	// KeyReplacementError is set if Key is that of NextKeyFile, and KeyFile still holds a retired key.
	KeyReplacementError error
	lock                *flock.Flock
	// lockedDirectories is set by lockData.
	lockedDirectories []*os.File
}

// LockDirectory takes the exclusive lock of a directory, without waiting. The
// lock ends with Close or with the process.
func LockDirectory(directory string) (*flock.Flock, error) {
	lock := flock.New(filepath.Join(directory, lockFile))
	isLocked, err := lock.TryLock()
	if err != nil {
		return nil, fmt.Errorf("lock %s: %w", directory, err)
	}
	if !isLocked {
		return nil, fmt.Errorf("%s is %w", directory, ErrInUse)
	}
	return lock, nil
}

// Open locks an initialized home and loads its configuration, key and genesis.
func Open(directory string) (*Home, error) {
	opened := &Home{Directory: directory}
	if _, err := os.Stat(opened.GetPath(genesis.FileName)); errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s has no %s; create the home with `bulrush init`", directory, genesis.FileName)
	}
	var err error
	if opened.lock, err = LockDirectory(directory); err != nil {
		return nil, err
	}
	if err := opened.lockData(); err != nil {
		return nil, errors.Join(err, opened.Close())
	}
	var configError, keyError, genesisError error
	opened.Config, configError = opened.LoadConfig(opened.GetPath(ConfigFile))
	opened.Key, keyError = keys.Load(opened.GetPath(KeyFile))
	opened.Genesis, opened.Network, genesisError = genesis.LoadDocument(opened.GetPath(genesis.FileName))
	if err := errors.Join(configError, keyError, genesisError); err != nil {
		return nil, errors.Join(err, opened.Close())
	}
	if err = opened.LoadEpochs(); err == nil {
		err = opened.activateNextKey()
	}
	if err != nil {
		return nil, errors.Join(err, opened.Close())
	}
	return opened, nil
}

// Close releases the locks.
func (h *Home) Close() error { return errors.Join(h.unlockData(), h.lock.Close()) }

// GetPath resolves a path that is absolute or relative to the home.
func (h *Home) GetPath(path string) string {
	if filepath.IsAbs(path) {
		return path
	}
	return filepath.Join(h.Directory, path)
}

// DiscardSigningState deletes the signing state, as a restore from a backup requires.
// It leaves a marker, which distinguishes this from a loss.
func (h *Home) DiscardSigningState() error {
	if err := h.migrateStartedHome(); err != nil {
		return err
	}
	if err := os.Mkdir(h.GetPath(SigningDirectory), 0o700); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	if err := replica.DiscardSigningState(storage.OSFS{}, h.GetPath(SigningDirectory)); err != nil {
		return err
	}
	return h.createMarker(discardMarker)
}

// CreateOptions describes a new home.
type CreateOptions struct {
	// GenesisPath names a genesis.json with its accounts file beside it. The
	// accounts file is copied, and is not validated.
	GenesisPath string
	// SharesAccounts makes a hard link instead of that copy, for the many homes of a test network.
	SharesAccounts bool
	// Key, if nil, is the key that the home already holds, or else a new one.
	Key *keys.PrivateKey
	// Config, if nil, is the configuration that the home already holds, or else the default.
	Config *config.Config
	// EditConfig, if set, changes that configuration before it is saved.
	EditConfig func(*config.Config)
	// OmitSigningState is for a key that may have signed on this chain before.
	// The validator then signs only once the chain has granted it the lease. It also applies to every later Create of the home.
	OmitSigningState bool
}

// Create initializes a home and returns its public key. It refuses a home that
// holds data, and can be repeated after a failure.
func Create(directory string, options CreateOptions) (chain.PublicKey, error) {
	document, network, err := genesis.LoadDocument(options.GenesisPath)
	if err != nil {
		return chain.PublicKey{}, err
	}
	if err := fileio.CreateDirectory(directory, 0o700); err != nil {
		return chain.PublicKey{}, err
	}
	created := &Home{Directory: directory, Genesis: document, Network: network}
	if created.lock, err = LockDirectory(directory); err != nil {
		return chain.PublicKey{}, err
	}
	defer created.Close()
	if err := created.prepareDataDirectory(); err != nil {
		return chain.PublicKey{}, err
	}
	if options.OmitSigningState {
		if err := created.createMarker(recoveryMarker); err != nil {
			return chain.PublicKey{}, err
		}
	}
	if err := created.installKey(options.Key); err != nil {
		return chain.PublicKey{}, err
	}
	if err := created.installConfig(options.Config, options.EditConfig); err != nil {
		return chain.PublicKey{}, err
	}
	if err := created.installAccounts(genesis.GetAccountsPath(options.GenesisPath), options.SharesAccounts); err != nil {
		return chain.PublicKey{}, err
	}
	if err := document.Save(created.GetPath(genesis.FileName)); err != nil {
		return chain.PublicKey{}, err
	}
	publicKey := created.Key.GetPublicKey()
	if created.hasMarker(recoveryMarker) {
		return publicKey, nil
	}
	return publicKey, replica.Initialize(storage.OSFS{}, created.GetPath(SigningDirectory), network, publicKey)
}

// prepareDataDirectory fails if the home holds data, and removes the remains of a failed Create.
func (h *Home) prepareDataDirectory() error {
	entries, _ := os.ReadDir(h.GetPath(DataDirectory))
	for _, entry := range entries {
		isIncompleteLog := entry.Name() == filepath.Base(SigningDirectory) && wal.IsLogMissing(storage.OSFS{}, h.GetPath(SigningDirectory))
		// A new file system that is mounted there has lost+found.
		if !isIncompleteLog && entry.Name() != "lost+found" && entry.Name() != filepath.Base(dataLockFile) {
			return fmt.Errorf("%s is already initialized: %s is not empty", h.Directory, h.GetPath(DataDirectory))
		}
	}
	return replica.DiscardSigningState(storage.OSFS{}, h.GetPath(SigningDirectory))
}

func (h *Home) installKey(key *keys.PrivateKey) error {
	path := h.GetPath(KeyFile)
	existing, err := keys.Load(path)
	if errors.Is(err, fs.ErrNotExist) {
		h.Key = key
		if key == nil {
			h.Key = keys.Generate()
		}
		return h.Key.Save(path)
	}
	if err == nil && key != nil && key.GetPublicKey() != existing.GetPublicKey() {
		return fmt.Errorf("%s already holds another key, %s", path, existing.GetPublicKey())
	}
	h.Key = existing
	return err
}

func (h *Home) installConfig(configuration *config.Config, editConfig func(*config.Config)) error {
	path := h.GetPath(ConfigFile)
	if configuration == nil {
		existing, err := config.Load(path)
		if errors.Is(err, fs.ErrNotExist) {
			existing = config.GetDefault()
		} else if err != nil || editConfig == nil {
			return err
		}
		configuration = &existing
	}
	if editConfig != nil {
		editConfig(configuration)
	}
	return configuration.Save(path)
}

func (h *Home) installAccounts(sourcePath string, isShared bool) error {
	destinationPath := h.GetPath(genesis.AccountsFileName)
	if isShared && os.Link(sourcePath, destinationPath) == nil {
		return nil
	}
	source, err := os.Open(sourcePath)
	if err != nil {
		return err
	}
	defer source.Close()
	return fileio.WriteAtomically(destinationPath, func(writer io.Writer) error {
		_, err := io.Copy(writer, source)
		return err
	})
}
