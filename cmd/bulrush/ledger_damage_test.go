package main

import (
	"bytes"
	"encoding/binary"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/node/home"
	"github.com/bulrush-network/bulrush/internal/rpc"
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

func TestNodeRebuildsALedgerWithAChangedBitAndStopsAtTheNext(t *testing.T) {
	w := newWorkspace(t)
	processes, payer, payee := w.launchFundedNetwork()
	damagedHome, damaged := getHome("first", 3), processes[3]
	w.waitForStatus(w.getURL(3), "voting", 2)
	damageLedger := func() {
		flipBalanceBit(t, w.getPath(filepath.Join(damagedHome, home.LedgerDirectory)), initialBalance)
		// One call without a retry, since the command could wait for the repair.
		response, err := http.Post(w.getURL(3)+rpc.PathPrefix+"GetAccount", "application/json", strings.NewReader(`{"address":"`+payer+`"}`))
		if err != nil {
			return
		}
		defer response.Body.Close()
		if body, _ := io.ReadAll(response.Body); response.StatusCode == http.StatusOK {
			t.Fatalf("the damaged node reports the account %s", body)
		}
	}
	damageLedger()
	w.waitForBalance(w.getURL(3), payer, initialBalance)
	w.waitForStatus(w.getURL(3), "voting", 0)
	if !strings.Contains(w.readFile(damagedHome+".log"), "the ledger is damaged") {
		t.Fatal("the node has not logged its repair")
	}

	damageLedger()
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
	w.waitForBalance(w.getURL(3), payer, initialBalance-5001-2*chain.GetDefaultParameters().TransferFee)
}
