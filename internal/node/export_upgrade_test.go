package node

import (
	"errors"
	"io/fs"
	"os"
	"testing"

	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// The second release still runs on the home after an export, and can then adopt forged blocks.
func TestExportLeavesTheVerificationOfAnUpgradeOpen(t *testing.T) {
	t.Parallel()
	only := createUncertifiedHome(t, 0)
	testutil.RequireNoError(t, os.WriteFile(only.getBlockFilePath("version1-verifying"), nil, 0o600))
	testutil.RequireNoError(t, only.exportAccounts(t))
	if _, err := os.Stat(only.getBlockFilePath("version1-anchored")); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("Stat of version1-anchored returned %v, expected fs.ErrNotExist", err)
	}
	_, err := os.Stat(only.getBlockFilePath("version1-verifying"))
	testutil.RequireNoError(t, err)
}
