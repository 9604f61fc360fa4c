package config

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"net"
	"slices"
	"strconv"
	"strings"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/genesis"
	"github.com/bulrush-network/bulrush/internal/chain/membership"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
)

// Validate returns an error that names every key with a bad value.
func (c *Config) Validate() error {
	var failures []error
	checkKey := func(key string, err error) {
		if err != nil {
			failures = append(failures, fmt.Errorf("%s: %w", key, err))
		}
	}
	if c.Peers.ListenAddress != "" {
		checkKey("peers.listen_address", validateListenAddress(c.Peers.ListenAddress))
	}
	if c.Peers.AdvertisedAddress != "" {
		checkKey("peers.advertised_address", genesis.ValidateAddress(c.Peers.AdvertisedAddress))
	}
	checkKey("peers.max_observers", validateRange(c.Peers.MaxObservers, 0, maxObservers))
	c.Peers.validateObserverLinks(checkKey)
	checkKey("peers.uplink_mbit_per_second", validateRange(c.Peers.UplinkMbit, 1, 1_000_000))
	for _, name := range slices.Sorted(maps.Keys(c.Peers.Addresses)) {
		checkKey("peers.addresses."+strconv.Quote(name), genesis.ValidateAddress(c.Peers.Addresses[name]))
	}
	checkKey("api.listen_address", validateListenAddress(c.API.ListenAddress))
	if (c.API.TLSCertificateFile == "") != (c.API.TLSKeyFile == "") {
		checkKey("api.tls_certificate_file and api.tls_key_file", errors.New("only one is set, expected both or neither"))
	}
	checkKey("api.faucet_amount", validateRange(c.API.FaucetAmount, 1, transfer.MaxAmount))
	checkKey("api.faucet_grants_per_hour", validateRange(c.API.FaucetGrantsPerHour, 1, maxAPILimit))
	checkKey("api.max_connections", validateRange(c.API.MaxConnections, 0, maxAPILimit))
	checkKey("api.requests_per_second", validateRange(c.API.RequestsPerSecond, 0, maxAPILimit))
	checkKey("api.cpu_percent", validateRange(c.API.CPUPercent, 0, 100))
	if c.Metrics.ListenAddress != "" {
		checkKey("metrics.listen_address", validateListenAddress(c.Metrics.ListenAddress))
	}
	checkKey("storage.disk_cap", validateRange(c.Storage.DiskCap, MinDiskCap, maxByteSize))
	for _, source := range c.Storage.ArchiveSources {
		checkKey("storage.archive_sources", validateArchiveSource(source))
	}
	if len(c.Storage.ArchiveSources) != 0 && !c.Storage.Archive {
		checkKey("storage.archive_sources", errors.New("list is not empty, expected storage.archive = true"))
	}
	checkKey("storage.archive_from_height", validateRange(c.Storage.ArchiveFromHeight, 0, math.MaxInt64))
	if c.Storage.ArchiveToHeight != 0 {
		checkKey("storage.archive_to_height", validateRange(c.Storage.ArchiveToHeight, max(1, c.Storage.ArchiveFromHeight), math.MaxInt64))
	}
	if c.Storage.GetArchiveHeights() != (chain.HeightRange{}) && !c.Storage.Archive {
		checkKey("storage.archive", errors.New("value is false, expected true with storage.archive_from_height or storage.archive_to_height"))
	}
	checkKey("consensus.threshold_percent", validateRange(c.Consensus.ThresholdPercent, 1, int(chain.MaxThreshold)))
	if c.Consensus.Anchor != "" {
		_, _, err := membership.ParseAnchor(c.Consensus.Anchor)
		checkKey("consensus.anchor", err)
	}
	checkKey("consensus", c.Consensus.GetTiming().Validate())
	checkKey("log.level", validateChoice(c.Log.Level, slices.Sorted(maps.Keys(logLevels))...))
	checkKey("log.format", validateChoice(c.Log.Format, "text", "json"))
	checkKey("runtime.memory_limit", validateRange(c.Runtime.MemoryLimit, minMemoryLimit, maxByteSize))
	return errors.Join(failures...)
}

func validateRange[Value ~int | ~int64](value, minimum, maximum Value) error {
	if value < minimum || value > maximum {
		return fmt.Errorf("value is %v, expected %v to %v", value, minimum, maximum)
	}
	return nil
}

func validateChoice(value string, choices ...string) error {
	if !slices.Contains(choices, strings.ToLower(value)) {
		return fmt.Errorf("value is %q, expected one of %s", value, strings.Join(choices, ", "))
	}
	return nil
}

func validateListenAddress(address string) error {
	_, port, err := net.SplitHostPort(address)
	if err != nil {
		return fmt.Errorf("%q is not host:port", address)
	}
	if _, err := strconv.ParseUint(port, 10, 16); err != nil {
		return fmt.Errorf("%q has port %q, expected 0 to 65535", address, port)
	}
	return nil
}
