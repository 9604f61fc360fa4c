package ledger

import (
	"errors"
	"path/filepath"
	"testing"

	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

func TestBlocksOfACopyLeaveNoTraceInTheOriginal(t *testing.T) {
	blocks, _ := generateChain(t, 15, 60)
	config := newTestConfig()
	config.FS, config.Directory = nil, t.TempDir()
	original := openTestLedger(t, config, getTestLimits())
	testutil.RequireNoError(t, blocks.executeThrough(t, original, 21))
	copied, err := original.OpenCopy(filepath.Join(t.TempDir(), "copy"))
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, errors.Join(blocks.executeThrough(t, copied, 60), copied.Flush()))
	blocks.checkState(t, copied)
	testutil.RequireNoError(t, errors.Join(copied.Close(), original.Close()))
	if original = openTestLedger(t, config, getTestLimits()); original.GetLastCommit().Height != 21 {
		t.Fatalf("the original has height %d, expected 21", original.GetLastCommit().Height)
	}
	blocks.checkState(t, original)
	blocks.checkContinuation(t, original)
}
