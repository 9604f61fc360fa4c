package replica

import (
	"testing"

	"github.com/bulrush-network/bulrush/internal/testing/memfs"
	"github.com/bulrush-network/bulrush/internal/testing/testkit"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// No stored epoch has the node's key, as after the restore of data from before a rotation.
func TestLogOfAnotherKeyOpensOnlyAsACopy(t *testing.T) {
	config := newSigningFixture(t).config
	config.PublicKey = testkit.NewSigner(9).PublicKey
	_, err := Open(config, 0)
	testutil.CheckErrorContains(t, err, "belongs to key", "discard-signing-state")

	config.FS = config.FS.(*memfs.FS).CopyFiles()
	restored := openReplica(t, config)
	if requireContinuity(t, restored, 0, ContinuityLost); restored.observerHome.HasOverride {
		t.Error("the copy counts as the first home of the new key")
	}
}
