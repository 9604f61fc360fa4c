package main

import (
	"bytes"
	"encoding/binary"
	"os"
	"path/filepath"
	"regexp"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/node/home"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

// flipBalanceBit changes one bit of each copy of balance in the files of directory.
func flipBalanceBit(t *testing.T, directory string, balance uint64) {
	paths, err := filepath.Glob(filepath.Join(directory, "*"))
	testutil.RequireNoError(t, err)
	changeCount := 0
	for _, path := range paths {
		content, _ := os.ReadFile(path) // The running node may have removed the file.
		offset := bytes.Index(content, binary.BigEndian.AppendUint64(nil, balance))
		if offset < 0 {
			continue
		}
		file, err := os.OpenFile(path, os.O_WRONLY, 0)
		testutil.RequireNoError(t, err)
		_, err = file.WriteAt([]byte{content[offset+3] ^ 1}, int64(offset+3))
		testutil.RequireNoError(t, err)
		testutil.RequireNoError(t, file.Close())
		changeCount++
	}
	if changeCount == 0 {
		t.Fatalf("none of %v holds the balance %d", paths, balance)
	}
}

func TestChangedBitInTheLedgerStopsTheNodeAndItsRepairWorks(t *testing.T) {
	w := newWorkspace(t)
	processes, payer, payee := w.launchFundedNetwork()
	damagedHome, damaged := getHome("first", 3), processes[3]
	w.waitForStatus(w.getURL(3), "voting", 2)
	flipBalanceBit(t, w.getPath(filepath.Join(damagedHome, home.LedgerDirectory)), initialBalance)
	if account, err := w.tryJSONCommand("account %s --node %s", payer, w.getURL(3)); err == nil {
		t.Fatalf("the damaged node reports the balance %d", account.Balance)
	}
	w.requireTransfer(w.getURL(0), "payer.key", payee, 5000)

	defer time.AfterFunc(testTimeout, func() { _ = damaged.Process.Kill() }).Stop()
	exitError := damaged.Wait()
	log, err := os.ReadFile(w.getPath(damagedHome + ".log"))
	testutil.RequireNoError(t, err)
	repair := regexp.MustCompile(`do not match their checksum; remove the directory \S*(first-3\S+)`).FindSubmatch(log)
	if damaged.ProcessState.ExitCode() <= 0 || repair == nil {
		t.Fatalf("the node ended with %v, expected an error that names the directory to remove", exitError)
	}
	testutil.RequireNoError(t, os.RemoveAll(w.getPath(string(repair[1]))))
	w.startNode(damagedHome)
	w.waitForStatus(w.getURL(3), "voting", 0)
	w.requireTransfer(w.getURL(3), "payer.key", payee, 1)
	w.waitForBalance(w.getURL(3), payer, initialBalance-5001)
}
