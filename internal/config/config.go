// Package config reads and writes a node's one TOML configuration file.
package config

import (
	"bytes"
	_ "embed"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"net"
	"slices"
	"sort"
	"strconv"
	"strings"
	"text/template"

	"github.com/pelletier/go-toml/v2"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus"
	"github.com/bulrush-network/bulrush/internal/fileio"
	"github.com/bulrush-network/bulrush/internal/genesis"
	"github.com/bulrush-network/bulrush/internal/transfer"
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
}

// Metrics configures the listener for metrics, health checks and profiles.
type Metrics struct {
	ListenAddress string `toml:"listen_address"`
}

// Storage configures retention.
type Storage struct {
	DiskCap ByteSize `toml:"disk_cap"`
	Archive bool     `toml:"archive"`
}

// Consensus configures finality reports and round timing.
type Consensus struct {
	ThresholdPercent int            `toml:"threshold_percent"`
	Mode             consensus.Mode `toml:"mode"`
	MinRound         Duration       `toml:"min_round"`
	IdleRound        Duration       `toml:"idle_round"`
	InitialDelay     Duration       `toml:"initial_delay"`
	MinTimeout       Duration       `toml:"min_timeout"`
	MaxTimeout       Duration       `toml:"max_timeout"`
}

// GetTiming returns the round timing.
func (c Consensus) GetTiming() consensus.Timing {
	timing := consensus.GetDefaultTiming()
	timing.Mode, timing.MinRound, timing.IdleRound = c.Mode, c.MinRound.Duration, c.IdleRound.Duration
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
		Peers:   Peers{MaxObservers: 16},
		API:     API{ListenAddress: "127.0.0.1:7101", FaucetAmount: 100_000, FaucetGrantsPerHour: 100},
		Metrics: Metrics{ListenAddress: "127.0.0.1:7102"},
		Storage: Storage{DiskCap: 20 << 30},
		Consensus: Consensus{
			ThresholdPercent: int(chain.NetworkThreshold), Mode: timing.Mode, MinRound: Duration{timing.MinRound}, IdleRound: Duration{timing.IdleRound},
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
	return configuration, configuration.Validate()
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
	if c.Metrics.ListenAddress != "" {
		checkKey("metrics.listen_address", validateListenAddress(c.Metrics.ListenAddress))
	}
	checkKey("storage.disk_cap", validateRange(c.Storage.DiskCap, MinDiskCap, maxByteSize))
	checkKey("consensus.threshold_percent", validateRange(c.Consensus.ThresholdPercent, 1, int(chain.MaxThreshold)))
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

//go:embed config.toml.tmpl
var templateText string

var fileTemplate = template.Must(template.New("config").Funcs(template.FuncMap{
	"quote": quoteTOML, "formatTuning": formatTuning, "getDefault": GetDefault,
}).Parse(templateText))

// formatTuning comments out a key that has its default, so that the file follows the defaults of later releases.
func formatTuning(key string, value, defaultValue any) string {
	line := key + " = " + quoteTOML(value)
	if value == defaultValue {
		return "#" + line
	}
	return line
}

// quoteTOML returns value as a TOML basic string.
func quoteTOML(value any) string {
	var quoted strings.Builder
	for _, character := range fmt.Sprint(value) {
		if character < ' ' || character == 0x7f || character == '"' || character == '\\' {
			fmt.Fprintf(&quoted, `\u%04X`, character)
		} else {
			quoted.WriteRune(character)
		}
	}
	return `"` + quoted.String() + `"`
}

// Save validates the configuration and writes it, with a comment on every key, to path.
func (c *Config) Save(path string) error {
	if err := c.Validate(); err != nil {
		return err
	}
	return fileio.WriteAtomically(path, c.WriteTOML)
}

// WriteTOML writes every key with its comment.
func (c *Config) WriteTOML(writer io.Writer) error { return fileTemplate.Execute(writer, c) }
