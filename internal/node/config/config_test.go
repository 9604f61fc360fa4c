package config

import (
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/crypto/keys"
)

var nodeKey = keys.FromSeed([32]byte{1}).GetPublicKey()

func TestSavedFileLoadsBackAndMentionsEveryKey(t *testing.T) {
	changed := Config{
		Peers: Peers{
			ListenAddress: ":1", AdvertisedAddress: "[2001:db8::1]:2", MaxObservers: 3, UplinkMbit: 20, Addresses: map[string]string{"a.b": "host:4"},
			ServesObservers: true, ReservedObservers: []chain.PublicKey{nodeKey}, Upstreams: []Upstream{{nodeKey, "[2001:db8::1]:3"}},
		},
		API: API{
			ListenAddress: "0.0.0.0:5", TLSCertificateFile: `C:\"x".pem`, TLSKeyFile: "k\ney", FaucetKeyFile: "é.key",
			FaucetAmount: 6, FaucetGrantsPerHour: 7, MaxConnections: 8, RequestsPerSecond: 9,
		},
		Storage: Storage{DiskCap: 1e9 + 1, Archive: true, ArchiveFromHeight: 10, ArchiveToHeight: 11},
		Consensus: Consensus{
			ThresholdPercent: 50, MinRound: Duration{time.Millisecond}, IdleRound: Duration{time.Second},
			InitialDelay: Duration{time.Minute}, MinTimeout: Duration{3 * time.Millisecond}, MaxTimeout: Duration{time.Hour},
		},
		Log: Log{Level: "DEBUG", Format: "json"}, Runtime: Runtime{MemoryLimit: 1 << 40},
	}
	path := filepath.Join(t.TempDir(), "config.toml")
	for _, expected := range []Config{changed, GetDefault()} {
		if err := expected.Save(path); err != nil {
			t.Fatal(err)
		}
		loaded, err := Load(path)
		if len(loaded.Peers.Addresses) == 0 {
			loaded.Peers.Addresses = nil
		}
		if err != nil || !reflect.DeepEqual(loaded, expected) {
			t.Errorf("loaded %+v with error %v, expected %+v", loaded, err, expected)
		}
	}
	text, _ := os.ReadFile(path)
	for table := range reflect.TypeFor[Config]().Fields() {
		for key := range table.Type.Fields() {
			if key.Type == reflect.TypeFor[ignoredKey]() {
				continue
			}
			if name := key.Tag.Get("toml"); !strings.Contains(string(text), name+" = ") && !strings.Contains(string(text), "."+name+"]") {
				t.Errorf("the template lacks the key %s", name)
			}
		}
	}
}

func TestWindowsFileKeepsTheDefaultsOfMissingKeys(t *testing.T) {
	path := filepath.Join(t.TempDir(), "config.toml")
	if err := os.WriteFile(path, []byte("\xef\xbb\xbf[storage]\r\ndisk_cap = \"2 gb\"\r\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	expected := GetDefault()
	expected.Storage.DiskCap = 2e9
	if loaded, err := Load(path); err != nil || !reflect.DeepEqual(loaded, expected) {
		t.Errorf("loaded %+v with error %v, expected %+v", loaded, err, expected)
	}
}

var invalidFiles = map[string]string{
	"peers.serve_observers = true":                                              "peers.listen_address",
	`peers.upstreams = ["host:7100"]`:                                           "PUBLIC_KEY@HOST:PORT",
	`peers.upstreams = ["` + nodeKey.String() + `@host"]`:                       "peers.upstreams",
	`peers.reserved_observers = ["` + strings.Repeat("0", 64) + `"]`:            "peers.reserved_observers",
	"[storage]\ndisc_cap = \"1GiB\"":                                            `line 2: unknown key "storage.disc_cap"`,
	"[API]\nMAX_CONNECTIONS=5\nmax_connections=7":                               "api.max_connections: the key is set twice",
	"[storage]\narchive_to_height = 5":                                          "storage.archive: value is false",
	"[storage]\narchive = true\narchive_from_height = -1":                       "storage.archive_from_height: value is -1",
	"[storage]\narchive = true\narchive_from_height = 6\narchive_to_height = 5": "storage.archive_to_height: value is 5",
	"archive = true":                           `unknown key "archive"`,
	"[p2p]\nx = 1":                             `unknown key "p2p`,
	"[storage]\ndisk_cap = \"lots\"":           "disk_cap",
	"[storage]\ndisk_cap = 20":                 "disk_cap",
	"[storage]\ndisk_cap = \"1MiB\"":           "storage.disk_cap: value is 1MiB",
	"[storage]\ndisk_cap = \"99999999999TiB\"": "disk_cap",
	"[storage]\narchive = \"yes\"":             "archive",
	"[consensus]\nthreshold_percent = 67":      "consensus.threshold_percent: value is 67",
	"[consensus]\nmin_round = 25":              "min_round",
	"[consensus]\nmin_round = \"-1s\"":         "min_round",
	"[api]\nlisten_address = \"7101\"":         "api.listen_address",
	"[api]\ntls_key_file = \"key.pem\"":        "api.tls_certificate_file",
	"[peers]\nadvertised_address = \":7100\"":  "peers.advertised_address",
	"[peers.addresses]\na = \"0.0.0.0:1\"":     `peers.addresses."a"`,
	"[log]\nlevel = \"loud\"":                  "log.level",
	"[log]\nlevel = info":                      "line 2",
	"[log]\nlevel = 'info'\nlevel = 'warn'":    "level",
}

func TestErrorsNameTheKey(t *testing.T) {
	for text, expected := range invalidFiles {
		if _, err := Parse([]byte(text)); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%q gave the error %v, expected one with %q", text, err, expected)
		}
	}
}

func FuzzParse(f *testing.F) {
	for text := range invalidFiles {
		f.Add([]byte(text))
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		parsed, err := Parse(encoded)
		if err != nil {
			return
		}
		var text strings.Builder
		if err := fileTemplate.Execute(&text, &parsed); err != nil {
			t.Fatal(err)
		}
		if again, err := Parse([]byte(text.String())); err != nil || again.API != parsed.API || again.Consensus != parsed.Consensus {
			t.Fatalf("%+v is read back as %+v with error %v", parsed, again, err)
		}
	})
}

func TestRemovedModeKeyIsIgnored(t *testing.T) {
	for _, mode := range []string{"pipelined", "full"} {
		loaded, err := Parse([]byte("[consensus]\nmode = \"" + mode + "\""))
		if err != nil || !reflect.DeepEqual(loaded, GetDefault()) {
			t.Errorf("mode %s: loaded %+v with error %v, expected the defaults", mode, loaded, err)
		}
	}
}
