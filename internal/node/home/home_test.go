package home

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/genesis"
	"github.com/bulrush-network/bulrush/internal/crypto/keys"
	"github.com/bulrush-network/bulrush/internal/node/config"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// createHome returns a new home and the options that created it.
func createHome(t *testing.T, omitSigningState bool) (string, CreateOptions) {
	t.Helper()
	options := CreateOptions{GenesisPath: filepath.Join(t.TempDir(), genesis.FileName), Key: keys.Generate(), OmitSigningState: omitSigningState}
	publicKey, directory := options.Key.GetPublicKey(), filepath.Join(t.TempDir(), "home")
	_, err := genesis.Build(options.GenesisPath, "test", chain.GetDefaultParameters(), []genesis.Validator{{Name: "a", Key: publicKey, Weight: 1, Address: "127.0.0.1:1"}},
		genesis.StreamAccounts([]genesis.Account{{Address: publicKey, Balance: 5000}}))
	testutil.RequireNoError(t, err)
	_, err = Create(directory, options)
	testutil.RequireNoError(t, err)
	return directory, options
}

func TestOpenIsExclusive(t *testing.T) {
	directory, _ := createHome(t, false)
	opened, err := Open(directory)
	testutil.RequireNoError(t, err)
	if _, err := Open(directory); !errors.Is(err, ErrInUse) {
		t.Errorf("second Open returned %v, expected ErrInUse", err)
	}
	testutil.RequireNoError(t, opened.Close())
	opened, err = Open(directory)
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, opened.Close())
}

func TestKeyIsPrivate(t *testing.T) {
	directory, _ := createHome(t, false)
	for path, expectedMode := range map[string]os.FileMode{directory: 0o700, filepath.Join(directory, KeyFile): 0o600} {
		information, err := os.Stat(path)
		testutil.RequireNoError(t, err)
		if mode := information.Mode().Perm(); mode != expectedMode {
			t.Errorf("%s has mode %o, expected %o", path, mode, expectedMode)
		}
	}
}

func TestOpenNamesEveryBadFile(t *testing.T) {
	_, err := Open(t.TempDir())
	testutil.CheckErrorContains(t, err, "bulrush init")
	directory, _ := createHome(t, false)
	testutil.RequireNoError(t, errors.Join(
		os.Chmod(filepath.Join(directory, KeyFile), 0o644),
		os.WriteFile(filepath.Join(directory, ConfigFile), []byte("[api]\nport = 1\n[log]\ncolor = true\n"), 0o644),
		os.WriteFile(filepath.Join(directory, genesis.FileName), []byte("{\n,"), 0o644)))
	// The second attempt shows that a failure releases the lock.
	for range 2 {
		_, err = Open(directory)
		testutil.CheckErrorContains(t, err, "chmod 600", `line 2: unknown key "api.port"`, `line 4: unknown key "log.color"`, "genesis.json: line 2")
	}
}

func TestCreateNeverResetsSigningState(t *testing.T) {
	directory, options := createHome(t, false)
	_, err := Create(directory, options)
	testutil.CheckErrorContains(t, err, "already initialized")
}

func TestCreateKeepsKeyAndConfiguration(t *testing.T) {
	directory, options := createHome(t, true)
	configPath := filepath.Join(directory, ConfigFile)
	testutil.RequireNoError(t, os.WriteFile(configPath, []byte("log.level = 'warn'\n"), 0o644))
	_, err := Create(directory, CreateOptions{GenesisPath: options.GenesisPath, Key: keys.Generate()})
	testutil.CheckErrorContains(t, err, "already holds another key")
	publicKey, err := Create(directory, CreateOptions{GenesisPath: options.GenesisPath, EditConfig: func(settings *config.Config) { settings.Storage.Archive = true }})
	testutil.RequireNoError(t, err)
	settings, err := config.Load(configPath)
	testutil.RequireNoError(t, err)
	if publicKey != options.Key.GetPublicKey() || settings.Log.Level != "warn" || !settings.Storage.Archive {
		t.Errorf("home has key %s and configuration %+v", publicKey, settings)
	}
}
