// Package config reads and writes a node's one TOML configuration file.
package config

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"sort"
	"strings"

	"github.com/pelletier/go-toml/v2"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/membership"
	"github.com/bulrush-network/bulrush/internal/consensus"
	"github.com/bulrush-network/bulrush/internal/storage/fileio"
)

const (
	// DefaultPeerPort is the port for peers of a node that has no address in the genesis.
	DefaultPeerPort = 7100
	// MinDiskCap is the lowest value of storage.disk_cap.
	MinDiskCap ByteSize = 16 << 20

	minMemoryLimit ByteSize = 32 << 20
	maxObservers            = 256
	maxAPILimit             = 1_000_000
	maxFileSize             = 1 << 20
)

// Config is the content of config.toml. The template documents each key.
type Config struct {
	Peers     Peers     `toml:"peers"`
	API       API       `toml:"api"`
	Metrics   Metrics   `toml:"metrics"`
	Storage   Storage   `toml:"storage"`
	Consensus Consensus `toml:"consensus"`
	Log       Log       `toml:"log"`
	Runtime   Runtime   `toml:"runtime"`
}

// Peers configures connections between nodes.
type Peers struct {
	ListenAddress     string `toml:"listen_address"`
	AdvertisedAddress string `toml:"advertised_address"`
	MaxObservers      int    `toml:"max_observers"`
	UplinkMbit        int    `toml:"uplink_mbit_per_second"`
	// ServesObservers makes an observer listen. A validator always does.
	ServesObservers   bool              `toml:"serve_observers"`
	ReservedObservers []chain.PublicKey `toml:"reserved_observers"`
	Upstreams         []Upstream        `toml:"upstreams"`
	// Addresses overrides the addresses of validators, by validator name.
	Addresses map[string]string `toml:"addresses"`
}

// API configures the client API.
type API struct {
	ListenAddress       string `toml:"listen_address"`
	TLSCertificateFile  string `toml:"tls_certificate_file"`
	TLSKeyFile          string `toml:"tls_key_file"`
	FaucetKeyFile       string `toml:"faucet_key_file"`
	FaucetAmount        int64  `toml:"faucet_amount"`
	FaucetGrantsPerHour int    `toml:"faucet_grants_per_hour"`
	MaxConnections      int    `toml:"max_connections"`
	RequestsPerSecond   int    `toml:"requests_per_second"`
	CPUPercent          int    `toml:"cpu_percent"`
}

// Metrics configures the listener for metrics, health checks and profiles.
type Metrics struct {
	ListenAddress string `toml:"listen_address"`
}

// Storage configures retention.
type Storage struct {
	DiskCap ByteSize `toml:"disk_cap"`
	Archive bool     `toml:"archive"`
	// ArchiveFromHeight and ArchiveToHeight limit the heights that an archive keeps. 0 is no limit.
	ArchiveFromHeight int64 `toml:"archive_from_height"`
	ArchiveToHeight   int64 `toml:"archive_to_height"`
	// ArchiveSources holds the API URLs of the archives from which this one fills its gaps. See ResolveArchiveSource.
	ArchiveSources []string `toml:"archive_sources"`
}

// GetArchiveHeights returns the limits of an archive as blockstore.Config has them.
func (s *Storage) GetArchiveHeights() chain.HeightRange {
	return chain.HeightRange{First: chain.Height(s.ArchiveFromHeight), Last: chain.Height(s.ArchiveToHeight)}
}

// Consensus configures finality reports and round timing.
type Consensus struct {
	ThresholdPercent int `toml:"threshold_percent"`
	// Anchor is the text of the epoch to which the node's thresholds refer, or "" for the genesis.
	Anchor       string   `toml:"anchor"`
	MinRound     Duration `toml:"min_round"`
	IdleRound    Duration `toml:"idle_round"`
	InitialDelay Duration `toml:"initial_delay"`
	MinTimeout   Duration `toml:"min_timeout"`
	MaxTimeout   Duration `toml:"max_timeout"`
	// IgnoredMode accepts a key that files of earlier releases may have.
	IgnoredMode ignoredKey `toml:"mode"`
}

// GetAnchor returns the anchor of a valid configuration.
func (c *Consensus) GetAnchor() membership.Anchor {
	anchor, _, _ := membership.ParseAnchor(c.Anchor) // An error gives the genesis.
	return anchor
}

// ignoredKey accepts any text and keeps none.
type ignoredKey struct{}

// UnmarshalText implements encoding.TextUnmarshaler.
func (*ignoredKey) UnmarshalText([]byte) error { return nil }

// GetTiming returns the round timing.
func (c Consensus) GetTiming() consensus.Timing {
	timing := consensus.GetDefaultTiming()
	timing.MinRound, timing.IdleRound = c.MinRound.Duration, c.IdleRound.Duration
	timing.InitialDelay, timing.MinTimeout, timing.MaxTimeout = c.InitialDelay.Duration, c.MinTimeout.Duration, c.MaxTimeout.Duration
	return timing
}

// Log configures the log on standard error.
type Log struct {
	Level  string `toml:"level"`
	Format string `toml:"format"`
}

// Runtime configures the Go runtime.
type Runtime struct {
	MemoryLimit ByteSize `toml:"memory_limit"`
}

var logLevels = map[string]slog.Level{"debug": slog.LevelDebug, "info": slog.LevelInfo, "warn": slog.LevelWarn, "error": slog.LevelError}

// GetLevel returns the level that a validated Level names.
func (l Log) GetLevel() slog.Level { return logLevels[strings.ToLower(l.Level)] }

// GetDefault returns the configuration of an empty file.
func GetDefault() Config {
	timing := consensus.GetDefaultTiming()
	return Config{
		Peers:   Peers{MaxObservers: 16, UplinkMbit: 500},
		API:     API{ListenAddress: "127.0.0.1:7101", FaucetAmount: 100_000, FaucetGrantsPerHour: 100},
		Metrics: Metrics{ListenAddress: "127.0.0.1:7102"},
		Storage: Storage{DiskCap: 20 << 30},
		Consensus: Consensus{
			ThresholdPercent: int(chain.NetworkThreshold), MinRound: Duration{timing.MinRound}, IdleRound: Duration{timing.IdleRound},
			InitialDelay: Duration{timing.InitialDelay}, MinTimeout: Duration{timing.MinTimeout}, MaxTimeout: Duration{timing.MaxTimeout},
		},
		Log:     Log{Level: "info", Format: "text"},
		Runtime: Runtime{MemoryLimit: 192 << 20},
	}
}

// Load reads and validates the file at path.
func Load(path string) (Config, error) {
	encoded, err := fileio.ReadText(path, maxFileSize)
	if err != nil {
		return Config{}, fmt.Errorf("read configuration: %w", err)
	}
	configuration, err := Parse(encoded)
	if err != nil {
		return Config{}, fmt.Errorf("configuration %s: %w", path, err)
	}
	return configuration, nil
}

// Parse decodes and validates TOML text. Missing keys keep their defaults.
func Parse(encoded []byte) (Config, error) {
	configuration := GetDefault()
	if err := decodeTOML(encoded, &configuration); err != nil {
		return Config{}, describeTOMLError(encoded, err)
	}
	var tables map[string]any
	if err := toml.Unmarshal(encoded, &tables); err != nil {
		return Config{}, describeTOMLError(encoded, err)
	}
	return configuration, errors.Join(checkRepeatedKeys(tables), configuration.Validate())
}

// checkRepeatedKeys refuses keys that differ only in case, of which the decoder would keep the last.
func checkRepeatedKeys(tables map[string]any) error {
	isSet := map[string]bool{}
	for tableName, table := range tables {
		values, _ := table.(map[string]any) // Config has only tables.
		for name := range values {
			key := strings.ToLower(tableName + "." + name)
			if isSet[key] {
				return fmt.Errorf("%s: the key is set twice, in different case", key)
			}
			isSet[key] = true
		}
	}
	return nil
}

func decodeTOML(encoded []byte, configuration *Config) error {
	return toml.NewDecoder(bytes.NewReader(encoded)).DisallowUnknownFields().Decode(configuration)
}

func describeTOMLError(encoded []byte, err error) error {
	if missing, found := errors.AsType[*toml.StrictMissingError](err); found {
		var failures []error
		for _, unknown := range missing.Errors {
			lineNumber, _ := unknown.Position()
			failures = append(failures, fmt.Errorf("line %d: unknown key %q", lineNumber, strings.Join(unknown.Key(), ".")))
		}
		return errors.Join(failures...)
	}
	lines := bytes.SplitAfter(encoded, []byte("\n"))
	var lineNumber int
	if decodeError, found := errors.AsType[*toml.DecodeError](err); found {
		lineNumber, _ = decodeError.Position()
	} else {
		// The decoder gives no position for an unquoted value that UnmarshalText rejects.
		lineNumber = sort.Search(len(lines), func(lineCount int) bool {
			prefixError := decodeTOML(bytes.Join(lines[:lineCount], nil), new(Config))
			return prefixError != nil && prefixError.Error() == err.Error()
		})
	}
	return fmt.Errorf("line %d (%.120q): %w", lineNumber, bytes.TrimSpace(lines[min(max(lineNumber, 1), len(lines))-1]), err)
}
