package cli

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/bulrush-network/bulrush/client"
	"github.com/bulrush-network/bulrush/internal/rpc"
	"github.com/bulrush-network/bulrush/internal/rpc/rpctest"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

func TestPendingPaymentsOfANonceFileAreResolved(t *testing.T) {
	f, path := newFixture(t), filepath.Join(t.TempDir(), "payer.key"+nonceFileSuffix)
	upgraded := rpctest.NewUpgradedChain(t, "upgraded", 2)
	upgraded.AdvanceTime(0)
	url, sender := upgraded.StartServer(t, rpc.Config{}).URL, rpctest.DeriveKey("account", 0).GetPublicKey()
	formatTransfer := func(amount, nonce int, extra string) string {
		return fmt.Sprintf(`{"sender":"%s","recipient":%q,"amount":%d,"nonce":%d,"signature":"%0128d"%s}`, sender, f.payee, amount, nonce, 0, extra)
	}
	writeRecord := func(chainID client.Hash, lists string) {
		contents := fmt.Sprintf(`{"version":1,"accounts":[{"chain_id":"%s","address":"%s","proved_nonce":1,%s}]}`, chainID, sender, lists)
		testutil.RequireNoError(t, os.WriteFile(path, []byte(contents), 0o600))
	}
	const final, expired = `{"status":"final","outcome":"applied","nonce":1,"height":2}`, `{"status":"expired","nonce":2,"amount":7}`

	writeRecord(upgraded.Network.ChainID, fmt.Sprintf(`"unresolved":[%s,%s]`, formatTransfer(1, 1, ""), formatTransfer(7, 2, "")))
	f.expectJSON(true, []string{final, expired}, "resolve", path, "--node", url)

	// The later format has more lists and fields. Another transfer has used nonce 0.
	writeRecord(upgraded.Network.ChainID, fmt.Sprintf(`"unresolved":null,"released":[%s],"duplicates":[%s],"skipped_nonces":[3],"own_nonces":[{"first":0,"last":0}]`,
		formatTransfer(7, 2, `,"has_given_nonce":true,"attempt_count":1`), formatTransfer(7, 0, "")))
	f.expectJSON(false, []string{expired, `{"status":"unknown","nonce":0}`}, "resolve", path, "--node", url)

	writeRecord(client.Hash{1}, fmt.Sprintf(`"unresolved":[%s]`, formatTransfer(7, 2, "")))
	f.expectJSON(false, []string{`{"status":"unknown","reason":"other_chain"}`}, "resolve", path, "--node", url)
}

func TestDamagedNonceFileIsNamed(t *testing.T) {
	f, path := newFixture(t), filepath.Join(t.TempDir(), "payer.key"+nonceFileSuffix)
	for _, contents := range []string{"", `{"version":1,"acc`, `{"version":2,"accounts":[]}`, `{"version":1}`, `{"version":1,"accounts":[],"accounts":[]}`} {
		testutil.RequireNoError(t, os.WriteFile(path, []byte(contents), 0o600))
		f.expectError(path, "resolve", path, "--node", f.url)
	}
}

func TestProofReplacesNoFileOfAnotherKind(t *testing.T) {
	f := newFixture(t)
	f.ledger.Order(f.ledger.SignTransfer(0, 0, 10))
	for _, path := range []string{f.keyPath, f.genesisPath} {
		original, _ := os.ReadFile(path)
		f.expectError(path, "proof", f.computeID(0), "--node", f.url, "--out", path)
		if contents, err := os.ReadFile(path); err != nil || !bytes.Equal(contents, original) {
			t.Errorf("%s has changed to %q, with error %v", path, contents, err)
		}
	}
}
