package node

import (
	"bytes"
	"maps"
	"net/netip"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/rpc"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

func TestGrantLogSurvivesFailedAndPartialWritesAndStaysShort(t *testing.T) {
	directory, now := filepath.Join(t.TempDir(), "absent"), time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
	log, grants := &grantLog{path: filepath.Join(directory, "grants")}, map[chain.PublicKey]rpc.Grant{}
	addGrant := func(recipient byte) error {
		grants[chain.PublicKey{recipient}] = rpc.Grant{Time: now, Client: netip.MustParsePrefix("192.0.2.1/32")}
		return log.StoreGrant(grants, chain.PublicKey{recipient})
	}
	requireStoredGrants := func() []byte {
		t.Helper()
		if stored, err := log.ReadGrants(now, time.Hour); err != nil || !maps.Equal(stored, grants) {
			t.Fatalf("the log has %v with error %v, expected %v", stored, err, grants)
		}
		contents, err := os.ReadFile(log.path)
		testutil.RequireNoError(t, err)
		return contents
	}
	testutil.CheckErrorContains(t, addGrant(1), "no such file")
	testutil.RequireNoError(t, os.Mkdir(directory, 0o700))
	for range minGrantLogLength {
		testutil.RequireNoError(t, addGrant(2))
		requireStoredGrants()
		delete(grants, chain.PublicKey{2})
		testutil.RequireNoError(t, log.StoreGrant(grants, chain.PublicKey{2}))
	}
	contents := requireStoredGrants()
	if lineCount := bytes.Count(contents, []byte("\n")); lineCount > minGrantLogLength+4 {
		t.Errorf("the log has %d lines for 1 grant", lineCount)
	}
	testutil.RequireNoError(t, os.WriteFile(log.path, append(contents, `{"recip`...), 0o600))
	log = &grantLog{path: log.path}
	requireStoredGrants()
	testutil.RequireNoError(t, addGrant(3))
	requireStoredGrants()
	if stored, err := log.ReadGrants(now.Add(time.Hour), time.Hour); err != nil || len(stored) != 0 {
		t.Errorf("after an hour, the log has %v with error %v, expected no grant", stored, err)
	}
}

func FuzzDecodeGrants(f *testing.F) {
	now := time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
	f.Add([]byte(`{"recipient":"` + chain.PublicKey{1}.String() + `","time":"2030-01-01T00:00:00Z","client":"192.0.2.1/32"}` + "\n{"))
	f.Fuzz(func(t *testing.T, contents []byte) {
		for _, decoded := range decodeGrants(contents, now, time.Hour) {
			if age := now.Sub(decoded.Time); age < 0 || age >= time.Hour {
				t.Errorf("a grant has the age %s", age)
			}
		}
	})
}
