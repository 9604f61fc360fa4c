package node

import (
	"net/http"
	"path/filepath"
	"strings"
	"testing"

	"github.com/bulrush-network/bulrush/client"
	"github.com/bulrush-network/bulrush/internal/crypto/keys"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

func TestFaucetLimitsOutlastARestart(t *testing.T) {
	t.Parallel()
	only, recipient := createNodes(t, 1)[0], keys.Generate().GetPublicKey()
	only.settings.API.FaucetKeyFile = "faucet.key"
	testutil.RequireNoError(t, only.key.Save(filepath.Join(only.directory, only.settings.API.FaucetKeyFile)))
	// requestGrant repeats its call while a slow sync stalls the chain.
	requestGrant := func() (isGranted bool) {
		only.waitForMetricsPage(t, "/readyz", http.StatusOK, "voting")
		nodeClient := only.newClient(t, "http", nil)
		testutil.WaitUntil(t, testTimeout, "the faucet has paid or refused the recipient", func() bool {
			_, result, err := nodeClient.RequestFunds(t.Context(), recipient)
			isGranted = err == nil && result.Outcome == client.Applied
			return isGranted || err != nil && strings.Contains(err.Error(), "already received")
		})
		return isGranted
	}
	stopNode := only.startNode(t)
	if requestGrant(); requestGrant() {
		t.Fatal("the faucet paid one recipient twice without a restart")
	}
	stopNode()
	only.startNode(t)
	if requestGrant() {
		t.Error("the recipient got a second grant within an hour")
	}
}
