package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/genesis"
	"github.com/bulrush-network/bulrush/internal/node/config"
	"github.com/bulrush-network/bulrush/internal/node/home"
	"github.com/bulrush-network/bulrush/internal/peer/mesh"
	"github.com/bulrush-network/bulrush/internal/storage/fileio"
)

const (
	addressFileVersion = 1
	maxAddressFileSize = 1 << 20
	// minSaveInterval limits the disk writes that a validator can cause by changing its address.
	minSaveInterval = 5 * time.Second
)

// addressFile holds the addresses that validators have advertised.
type addressFile struct {
	FormatVersion int                        `json:"format_version"`
	Addresses     map[chain.PublicKey]string `json:"addresses"`
}

// addressBook merges the three sources of a validator's address. In descending
// precedence they are the configuration, its advertisement and the genesis.
type addressBook struct {
	home             *home.Home
	logger           *slog.Logger
	initialAddresses []mesh.Address
	changeSignal     chan struct{}

	mutex      sync.Mutex
	advertised map[chain.PublicKey]string
}

func loadAddressBook(opened *home.Home, logger *slog.Logger) (*addressBook, error) {
	book := &addressBook{home: opened, logger: logger, changeSignal: make(chan struct{}, 1), advertised: map[chain.PublicKey]string{}}
	if err := book.readAdvertised(); err != nil && !errors.Is(err, fs.ErrNotExist) {
		logger.Warn("ignoring the file of advertised addresses", "path", opened.GetPath(home.AddressesFile), "error", err)
	}
	for _, validator := range opened.Genesis.Validators {
		book.initialAddresses = append(book.initialAddresses, mesh.Address{
			HostPort: cmp.Or(book.advertised[validator.Key], validator.Address), RegisteredHostPort: validator.Address,
		})
	}
	settings := &opened.Config.Peers
	if err := checkPeerNames(opened.Genesis, settings); err != nil {
		return nil, err
	}
	for name := range settings.Addresses {
		index, _ := opened.Genesis.FindValidator(name)
		book.initialAddresses[index] = mesh.Address{HostPort: settings.Addresses[name], IsPinned: true}
	}
	if index, found := opened.Network.Validators.FindIndex(opened.Key.GetPublicKey()); found && settings.AdvertisedAddress != "" {
		book.initialAddresses[index].HostPort = settings.AdvertisedAddress
	}
	return book, nil
}

func checkPeerNames(document *genesis.Document, settings *config.Peers) error {
	for _, name := range slices.Sorted(maps.Keys(settings.Addresses)) {
		if _, found := document.FindValidator(name); !found {
			return fmt.Errorf("peers.addresses: the genesis has no validator named %q", name)
		}
	}
	return nil
}

func (b *addressBook) readAdvertised() error {
	encoded, err := fileio.ReadText(b.home.GetPath(home.AddressesFile), maxAddressFileSize)
	if err != nil {
		return err
	}
	var file addressFile
	if err := fileio.DecodeJSON(encoded, &file); err != nil {
		return err
	}
	if file.FormatVersion != addressFileVersion {
		return fmt.Errorf("format_version is %d, expected %d", file.FormatVersion, addressFileVersion)
	}
	for key, address := range file.Addresses {
		if key != b.home.Key.GetPublicKey() && genesis.ValidateAddress(address) == nil {
			b.advertised[key] = address
		}
	}
	return nil
}

func (b *addressBook) recordAddress(index chain.ValidatorIndex, address string) {
	validator := b.home.Genesis.Validators[index]
	b.logger.Info("validator advertised a new address", "validator", validator.Name, "address", address)
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.advertised[validator.Key] = address
	if address == validator.Address {
		delete(b.advertised, validator.Key)
	}
	sendSignal(b.changeSignal)
}

// runSaver writes the file after each change. A failure is not fatal, since validators advertise on every connection.
func (b *addressBook) runSaver(ctx context.Context) error {
	for {
		select {
		case <-b.changeSignal:
		case <-ctx.Done():
			if len(b.changeSignal) == 0 {
				return nil
			}
			<-b.changeSignal
		}
		b.mutex.Lock()
		file := addressFile{FormatVersion: addressFileVersion, Addresses: maps.Clone(b.advertised)}
		b.mutex.Unlock()
		if err := fileio.WriteJSON(b.home.GetPath(home.AddressesFile), file); err != nil {
			b.logger.Warn("cannot save the advertised addresses", "error", err)
		}
		select {
		case <-time.After(minSaveInterval):
		case <-ctx.Done():
		}
	}
}
