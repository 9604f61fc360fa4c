package cli

import (
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/client"
	"github.com/bulrush-network/bulrush/internal/rpc/rpctest"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

func TestFileIsCheckedWithoutTheAgeOfAnAnchorThatNodesHaveConfirmed(t *testing.T) {
	ledger := rpctest.NewChain(t, "test")
	network, err := client.ParseGenesis(ledger.Genesis)
	testutil.RequireNoError(t, err)
	expired := client.Anchor{Hash: ledger.Network.GetEpochHash(), ConfirmedAt: time.Unix(1, 0)}
	network.Anchor = expired
	testutil.CheckErrorContains(t, checkEncodedFile(client.VerifyProofFile, []byte("{}"), network, 0), "proof file has version 0")
	if network.Anchor != expired {
		t.Errorf("the caller's anchor is %s, expected %s", network.Anchor, expired)
	}
}
