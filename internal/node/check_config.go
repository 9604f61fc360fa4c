package node

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net"
	"strconv"
	"strings"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/genesis"
	"github.com/bulrush-network/bulrush/internal/crypto/keys"
	"github.com/bulrush-network/bulrush/internal/node/config"
	"github.com/bulrush-network/bulrush/internal/node/home"
	"github.com/bulrush-network/bulrush/internal/peer/mesh"
)

// CheckReferences checks the files that settings name, the listeners and, if directory has a genesis,
// the values that depend on it. It takes no lock and binds no port, so the node may be running.
func CheckReferences(directory string, settings config.Config) error {
	unlocked := &home.Home{Directory: directory, Config: settings}
	_, faucetErr := loadFaucet(unlocked)
	_, tlsErr := loadTLSConfig(unlocked, slog.Default())
	var genesisErr, keyErr error
	unlocked.Genesis, unlocked.Network, genesisErr = genesis.LoadDocument(unlocked.GetPath(genesis.FileName))
	if genesisErr == nil {
		genesisErr = unlocked.LoadEpochs()
	}
	unlocked.Key, keyErr = keys.Load(unlocked.GetPath(home.KeyFile))
	failures := []error{faucetErr, tlsErr}
	peerAddress := settings.Peers.ListenAddress
	if genesisErr == nil {
		failures = append(failures, checkPeerNames(unlocked.Network, &settings.Peers), checkFaucetAmount(unlocked))
	}
	if genesisErr == nil && keyErr == nil {
		if !settings.Peers.ServesObservers {
			peerAddress = ""
		}
		if index, isValidator := unlocked.Network.Validators.FindIndex(unlocked.Key.GetPublicKey()); isValidator {
			peerAddress = getPeerListenAddress(unlocked, index)
		}
	}
	for _, err := range []error{genesisErr, keyErr} {
		if !errors.Is(err, fs.ErrNotExist) {
			failures = append(failures, err)
		}
	}
	return errors.Join(append(failures, checkListeners(&settings, peerAddress))...)
}

func getPeerListenAddress(opened *home.Home, index chain.ValidatorIndex) string {
	settings, validator := &opened.Config.Peers, getMember(opened.Network, index)
	ownAddress := cmp.Or(settings.AdvertisedAddress, settings.Addresses[validator.Name], validator.Address)
	return cmp.Or(settings.ListenAddress, mesh.DeriveListenAddress(ownAddress))
}

func checkFaucetAmount(opened *home.Home) error {
	settings, minimum := &opened.Config.API, opened.Network.Parameters.MinimumBalance
	if settings.FaucetKeyFile != "" && uint64(settings.FaucetAmount) < minimum {
		return fmt.Errorf("api.faucet_amount: value is %d, expected at least the current minimum_balance of %d",
			settings.FaucetAmount, minimum)
	}
	return nil
}

func checkListeners(settings *config.Config, peerAddress string) error {
	listeners := []struct{ key, address string }{
		{"peers.listen_address", peerAddress},
		{"api.listen_address", settings.API.ListenAddress},
		{"metrics.listen_address", settings.Metrics.ListenAddress},
	}
	for index, first := range listeners {
		for _, second := range listeners[index+1:] {
			if isSameSocket(first.address, second.address) {
				return fmt.Errorf("%s is %s and %s is %s, expected different ports", first.key, first.address, second.key, second.address)
			}
		}
	}
	return nil
}

// isSameSocket reports whether two listen addresses conflict. It resolves no name but localhost.
func isSameSocket(first, second string) bool {
	splitAddress := func(address string) (host string, port int) {
		host, portText, _ := net.SplitHostPort(strings.ToLower(address))
		port, _ = strconv.Atoi(portText)
		if host == "localhost" {
			return "127.0.0.1", port
		} else if net.ParseIP(host).IsUnspecified() {
			return "", port
		}
		return host, port
	}
	firstHost, firstPort := splitAddress(first)
	secondHost, secondPort := splitAddress(second)
	return firstPort != 0 && firstPort == secondPort && (firstHost == secondHost || firstHost == "" || secondHost == "")
}
