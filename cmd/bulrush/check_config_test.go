package main

import (
	"os"
	"testing"

	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

func TestCheckConfigRefusesTheDefaultThatWouldPruneAnArchive(t *testing.T) {
	w := newWorkspace(t)
	testutil.RequireNoError(t, os.MkdirAll(w.getPath("home/data"), 0o700))
	w.writeFile("home/config.toml", "")
	w.runCommand("check-config home/config.toml")
	w.writeFile("home/data/archive", "")
	w.requireFailure("does not set storage.archive", "check-config home/config.toml")
}
