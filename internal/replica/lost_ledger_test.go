package replica

import (
	"testing"

	"github.com/bulrush-network/bulrush/internal/storage/blockstore/blockstoretest"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// After a loss of the ledger, the log gives the store a certificate of a block beyond a gap.
func TestValidatorFollowsNoCertificateAboveItsLastBlock(t *testing.T) {
	blocks := blockstoretest.NewChain(t, 4, 20, 1)
	config, _ := newConfig(t, blocks, 0)
	createLog(t, config, logState{})
	standby := openReplica(t, config)
	testutil.RequireNoError(t, config.Store.SetCertificate(blocks.BuildCertificate(15)))
	standby.followStream()
	if testutil.RequireNoError(t, standby.err); standby.follower.certificate != nil {
		t.Errorf("the validator has followed the certificate at height %d", standby.follower.certificate.Commit.Height)
	}
}
