package rpc

import (
	"bytes"
	"net/netip"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/crypto/keys"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

var testClientPrefix = netip.MustParsePrefix("192.0.2.1/32")

func openTestFaucet(t *testing.T, path string) *faucet {
	opened, err := newFaucet(FaucetConfig{Key: keys.Generate(), Amount: 1, GrantsPerHour: 100, GrantsPath: path})
	testutil.RequireNoError(t, err)
	return opened
}

func beginTestGrant(f *faucet, recipient byte) error {
	return f.beginGrant(time.Now(), chain.PublicKey{recipient}, testClientPrefix, 100, 1)
}

func TestFaucetKeepsItsLimitsAfterAPartialWrite(t *testing.T) {
	path := filepath.Join(t.TempDir(), "grants")
	first := openTestFaucet(t, path)
	for recipient := range byte(maxGrantsPerClient) {
		testutil.RequireNoError(t, beginTestGrant(first, recipient))
		first.endGrant(chain.PublicKey{recipient}, recipient != 0)
	}
	contents, err := os.ReadFile(path)
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, os.WriteFile(path, append(contents, `{"recip`...), 0o600))
	testutil.RequireNoError(t, beginTestGrant(openTestFaucet(t, path), 0))
	third := openTestFaucet(t, path)
	testutil.CheckErrorContains(t, beginTestGrant(third, 0), "already received")
	testutil.CheckErrorContains(t, beginTestGrant(third, 100), "this client has reached")
	testutil.RequireNoError(t, third.beginGrant(time.Now().Add(faucetWindow), chain.PublicKey{}, testClientPrefix, 100, 1))
}

func TestFaucetLimitsTheLengthOfItsLog(t *testing.T) {
	path := filepath.Join(t.TempDir(), "grants")
	opened := openTestFaucet(t, path)
	testutil.RequireNoError(t, beginTestGrant(opened, 1))
	for range minGrantLogLength {
		testutil.RequireNoError(t, beginTestGrant(opened, 2))
		opened.endGrant(chain.PublicKey{2}, false)
	}
	contents, err := os.ReadFile(path)
	testutil.RequireNoError(t, err)
	if lineCount := bytes.Count(contents, []byte("\n")); lineCount > minGrantLogLength+4 {
		t.Errorf("the log has %d lines for 1 grant", lineCount)
	}
	testutil.CheckErrorContains(t, beginTestGrant(openTestFaucet(t, path), 1), "already received")
}

func TestFaucetRefusesAGrantThatItCannotStore(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "absent")
	opened := openTestFaucet(t, filepath.Join(directory, "grants"))
	testutil.CheckErrorContains(t, beginTestGrant(opened, 1), "store the grant")
	testutil.RequireNoError(t, os.Mkdir(directory, 0o700))
	testutil.RequireNoError(t, beginTestGrant(opened, 1))
}

func FuzzDecodeGrants(f *testing.F) {
	now := time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
	f.Add([]byte(`{"recipient":"` + chain.PublicKey{1}.String() + `","time":"2030-01-01T00:00:00Z","client":"192.0.2.1/32"}` + "\n{"))
	f.Fuzz(func(t *testing.T, contents []byte) {
		for _, decoded := range decodeGrants(contents, now) {
			if age := now.Sub(decoded.time); age < 0 || age >= faucetWindow {
				t.Errorf("a grant has the age %s", age)
			}
		}
	})
}
