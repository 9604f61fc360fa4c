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
	"strings"
	"sync"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/genesis"
	"github.com/bulrush-network/bulrush/internal/chain/membership"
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
// precedence they are the configuration, its advertisement and its registration on the chain.
type addressBook struct {
	home             *home.Home
	logger           *slog.Logger
	initialAddresses []mesh.Address
	changeSignal     chan struct{}

	mutex      sync.Mutex
	advertised map[chain.PublicKey]string
}

func loadAddressBook(opened *home.Home, logger *slog.Logger) *addressBook {
	book := &addressBook{home: opened, logger: logger, changeSignal: make(chan struct{}, 1), advertised: map[chain.PublicKey]string{}}
	if err := book.readAdvertised(); err != nil && !errors.Is(err, fs.ErrNotExist) {
		logger.Warn("ignoring the file of advertised addresses", "path", opened.GetPath(home.AddressesFile), "error", err)
	}
	for index := range chain.ValidatorIndex(opened.Network.Validators.Len()) {
		book.initialAddresses = append(book.initialAddresses, book.findAddress(opened.Network, index))
	}
	return book
}

func (b *addressBook) findAddress(network *chain.Network, index chain.ValidatorIndex) mesh.Address {
	member, settings := getMember(network, index), &b.home.Config.Peers
	b.mutex.Lock()
	defer b.mutex.Unlock()
	address := mesh.Address{HostPort: cmp.Or(b.findAdvertised(network, member.Key), member.Address), RegisteredHostPort: member.Address}
	for name, configured := range settings.Addresses {
		if strings.EqualFold(name, member.Name) {
			address = mesh.Address{HostPort: configured, IsPinned: true}
		}
	}
	if member.Key == b.home.Key.GetPublicKey() {
		address.HostPort = cmp.Or(settings.AdvertisedAddress, address.HostPort)
	}
	return address
}

// findAdvertised returns the last address that the validator with key has advertised under any of its keys,
// or "". This node takes its own address from the configuration. The caller holds b.mutex.
func (b *addressBook) findAdvertised(network *chain.Network, key chain.PublicKey) string {
	if len(b.advertised) == 0 || key == b.home.Key.GetPublicKey() {
		return ""
	}
	for _, validatorKey := range membership.ListValidatorKeys(network, key) {
		if address, found := b.advertised[validatorKey]; found {
			return address
		}
	}
	return ""
}

// checkPeerNames accepts the names of all epochs, so that a removal makes no configuration invalid.
func checkPeerNames(latest *chain.Network, settings *config.Peers) error {
	for _, name := range slices.Sorted(maps.Keys(settings.Addresses)) {
		found := false
		for network := latest; network != nil && !found; network = network.Previous {
			_, found = membership.GetState(network).FindMember(name)
		}
		if !found {
			return fmt.Errorf("peers.addresses: the chain has no validator named %q up to epoch %d, the latest that this home has fetched", name, latest.Epoch)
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
	network := b.home.Network.GetLatest()
	validator := getMember(network, index)
	b.logger.Info("validator advertised a new address", "validator", validator.Name, "address", address)
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for _, key := range membership.ListValidatorKeys(network, validator.Key) {
		delete(b.advertised, key)
	}
	if address != validator.Address {
		b.advertised[validator.Key] = address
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
