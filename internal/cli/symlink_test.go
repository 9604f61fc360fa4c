package cli

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/bulrush-network/bulrush/client"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

func TestNonceFileIsUpdatedThroughASymbolicLink(t *testing.T) {
	targetPath, linkPath := filepath.Join(t.TempDir(), "target"), filepath.Join(t.TempDir(), "link")
	testutil.RequireNoError(t, os.Symlink(targetPath, linkPath))
	var nonce uint64
	incrementNonce := func(file *nonceFile) {
		record := file.findOrAddRecord(client.Hash{1}, client.Address{1})
		record.ProvedNonce++
		nonce = record.ProvedNonce
	}
	if updateNonceFile(t.Context(), linkPath, incrementNonce) == nil {
		t.Error("the update through a dangling link succeeded, expected an error")
	}
	for _, path := range []string{targetPath, linkPath, targetPath} {
		testutil.RequireNoError(t, updateNonceFile(t.Context(), path, incrementNonce))
	}
	if nonce != 3 {
		t.Errorf("the nonce is %d after three updates, expected 3", nonce)
	}
}
