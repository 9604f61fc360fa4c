package main

import (
	"os"
	"os/signal"
	"syscall"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

func TestDevnetShutsDownCleanlyAtSIGHUP(t *testing.T) {
	// With a handler in this process, the child does not inherit a SIGHUP that nohup has ignored.
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, syscall.SIGHUP)
	defer signal.Stop(signals)
	process, _ := newWorkspace(t).startDevnet(1)
	defer time.AfterFunc(testTimeout, func() { _ = process.Process.Kill() }).Stop()
	testutil.RequireNoError(t, process.Process.Signal(syscall.SIGHUP))
	testutil.RequireNoError(t, process.Wait())
}
