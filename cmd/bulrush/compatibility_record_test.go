package main

import (
	"archive/zip"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/node/config"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

var (
	recordedExecutable = flag.String("record-executable", "", "absolute path of the release that TestRecordHomes runs, with its bulrush-testbed beside it")
	recordingDirectory = flag.String("record-directory", "", "output directory of TestRecordHomes")
)

const recordedEraRounds, recordedWindowSeconds = 32, 10

// TestRecordHomes writes the input of TestHomesOfEarlierReleasesResume. Every file and every
// expected value comes from the recorded executable, which has rules version 2 or later, and none from the current build.
func TestRecordHomes(t *testing.T) {
	if *recordedExecutable == "" {
		t.Skip("needs -record-executable and -record-directory")
	}
	testutil.RequireNoError(t, os.MkdirAll(*recordingDirectory, 0o755))
	// The era's last block is proposed in round recordedEraRounds, and certified some rounds later.
	killRounds := map[string]uint64{"era-middle": recordedEraRounds / 2, "era-end": recordedEraRounds + 1, "pruned": recordedEraRounds / 2}
	for name, killRound := range killRounds {
		t.Run(name, func(t *testing.T) {
			r := &recorder{workspace: newWorkspace(t), processes: map[int]*exec.Cmd{}}
			r.executable = *recordedExecutable
			r.launchNodes()
			r.banValidator()
			r.raiseFee()
			r.leavePendingPayment(payerCount, false)
			r.leavePendingPayment(payerCount+1, true)
			r.leavePendingPayroll(payerCount + 2)
			r.writeProofFiles()
			if name == "pruned" {
				r.writeIndexesAndPrune()
			}
			stopLoad := r.startTransfers()
			r.restoreSnapshot()
			r.killAtRound(killRound)
			stopLoad()
			r.writeRecording(filepath.Join(*recordingDirectory, name+".zip"))
		})
	}
}

type recorder struct {
	*workspace
	recording
	processes map[int]*exec.Cmd
}

func (r *recorder) launchNodes() {
	accountList, registrations := "address,balance\n", ""
	for index := range payerCount + 3 {
		r.Payers = append(r.Payers, r.runCommand("keygen --out payer-%d.key", index))
		accountList += fmt.Sprintf("%s,%d\n", r.Payers[index], initialBalance)
	}
	r.Payee = r.runCommand("keygen --out payee.key")
	r.writeFile("accounts.csv", accountList)
	for index := range observerIndex {
		nodeHome := getHome(recordedChain, index)
		r.runCommand("keygen --out %s/node.key", nodeHome)
		r.writeFile(nodeHome+".json", r.runCommand(
			"genesis register --key %s/node.key --chain %s --name operator-%d --address %s",
			nodeHome, recordedChain, index, r.getAddress(index, 0)))
		registrations += " " + nodeHome + ".json"
	}
	r.runCommand("genesis build --chain %s --accounts accounts.csv --out %s --era-rounds %d --snapshot-interval 12 --expiry-window-seconds %d --governance-key %s %s",
		recordedChain, recordedChain, recordedEraRounds, recordedWindowSeconds, r.runCommand("keygen --out governance.key"), registrations)
	for index := range observerIndex + 1 {
		r.initializeHome(recordedChain, index, fmt.Sprint("--archive=", index == observerIndex))
		// Long rounds let killAtRound observe each of them.
		path := getHome(recordedChain, index) + "/config.toml"
		r.writeFile(path, strings.Replace(r.readFile(path), "[consensus]", "[consensus]\nmin_round = \"70ms\"", 1))
		r.processes[index] = r.startNode(getHome(recordedChain, index))
	}
	r.waitForStatus(r.getURL(observerIndex), "observing", 0)
	r.Transfers = append(r.Transfers, r.requireTransfer(r.getURL(observerIndex), "payer-0.key", r.Payee, 5000))
	r.waitForSuccess("proof %s --node %s --genesis %s/genesis.json --out proof.json",
		r.Transfers[0].ID, r.getURL(observerIndex), recordedChain)
	r.Proof = r.runCommand("verify proof.json --genesis %s/genesis.json --json", recordedChain)
}

func (r *recorder) signalNodes(signal syscall.Signal, indexes ...int) {
	for _, index := range indexes {
		testutil.RequireNoError(r.t, r.processes[index].Process.Signal(signal))
	}
}

// banValidator runs one validator with the testbed of the recorded release, which makes it equivocate.
func (r *recorder) banValidator() {
	r.waitForStatus(r.getURL(bannedIndex), "voting", 1)
	r.stopProcess(r.processes[bannedIndex])
	nodeHome := r.getPath(getHome(recordedChain, bannedIndex))
	attacker := exec.Command(r.executable+"-testbed", "attack", "--home", nodeHome, "--behavior", "fork_bomb", "--option", "forks_per_round=2")
	input, err := attacker.StdinPipe()
	testutil.RequireNoError(r.t, errors.Join(err, attacker.Start()))
	_, err = fmt.Fprintln(input, time.Now().UnixNano())
	testutil.RequireNoError(r.t, err)
	waitUntil(r.t, func() error {
		r.Evidence = r.runCommand("evidence --node %s --json", r.getURL(observerIndex))
		if r.Evidence == "" {
			return errors.New("no block has evidence")
		}
		return nil
	})
	r.killProcess(attacker)
	r.processes[bannedIndex] = r.startNode(nodeHome)
	r.waitForReason(bannedIndex, "halted", "banned: ")
}

// raiseFee starts a second epoch.
func (r *recorder) raiseFee() {
	r.runCommand("governance propose --node %s --out change.json --set-parameter transfer_fee=2", r.getURL(0))
	r.runCommand("governance sign change.json --key governance.key")
	r.waitForSuccess("governance submit change.json --node %s", r.getURL(0))
}

// runWithFailingProxy requires a command to fail through a proxy that fails from its first submission on.
// If isExecuted is set, that submission reaches the node.
func (r *recorder) runWithFailingProxy(isExecuted bool, format string, arguments ...any) {
	target, err := url.Parse(r.getURL(0))
	testutil.RequireNoError(r.t, err)
	proxy := httputil.NewSingleHostReverseProxy(target)
	protocols := new(http.Protocols)
	protocols.SetUnencryptedHTTP2(true)
	proxy.Transport = &http.Transport{Protocols: protocols}
	var hasFailed atomic.Bool
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if strings.Contains(request.URL.Path, "/Submit") && !hasFailed.Swap(true) && isExecuted {
			proxy.ServeHTTP(httptest.NewRecorder(), request)
		}
		if hasFailed.Load() {
			panic(http.ErrAbortHandler)
		}
		proxy.ServeHTTP(writer, request)
	}))
	server.Config.Protocols = protocols
	server.Start()
	defer server.Close()
	command := fmt.Sprintf(format, arguments...)
	if _, err := r.tryCommand("%s --node %s --genesis %s/genesis.json --timeout 3s", command, server.URL, recordedChain); err == nil || !hasFailed.Load() {
		r.t.Fatalf("%q ended with error %v, expected a failed submission", command, err)
	}
}

// leavePendingPayment leaves a payment file of payer without a result.
func (r *recorder) leavePendingPayment(payer int, isExecuted bool) {
	pending := pendingPayment{KeyFile: fmt.Sprintf("payer-%d.key", payer), PaymentFile: fmt.Sprintf("pending-%d.json", payer), Amount: 4321, IsExecuted: isExecuted}
	r.runWithFailingProxy(isExecuted, "transfer --key %s --to %s --amount %d --payment-file %s", pending.KeyFile, r.Payee, pending.Amount, pending.PaymentFile)
	// Until the expiry, resolve would send the transfer.
	time.Sleep(recordedWindowSeconds * time.Second)
	waitUntil(r.t, func() error {
		if output, _ := r.tryCommand("resolve %s --node %s --json", pending.PaymentFile, r.getURL(observerIndex)); !strings.Contains(output, pending.getExpectedStatus()) {
			return fmt.Errorf("resolve printed %q for %+v", output, pending)
		}
		return nil
	})
	r.PendingPayments = append(r.PendingPayments, pending)
}

// leavePendingPayroll leaves a journal of payer whose transfers were signed, and never reached a node.
func (r *recorder) leavePendingPayroll(payer int) {
	r.writeFile("payroll.csv", "address,amount,reference\n"+strings.Repeat(r.Payee+",11,March\n", recordedPayrollRowCount))
	r.PayrollCommand = fmt.Sprintf("pay --key payer-%d.key --csv payroll.csv --out results.csv", payer)
	r.runWithFailingProxy(false, "%s", r.PayrollCommand)
}

func (r *recorder) writeProofFiles() {
	flags := fmt.Sprintf("--node %s --genesis %s/genesis.json", r.getURL(observerIndex), recordedChain)
	r.waitForSuccess("account %s --out balance.json %s", r.Payee, flags)
	r.waitForSuccess("statement %s --out statement.json %s", r.Payee, flags)
	r.ProofFiles = []string{"balance.json", "statement.json"}
}

// startTransfers pays from every payer until the returned function is called. Every fifth transfer is an overdraft.
func (r *recorder) startTransfers() (stopLoad func()) {
	var senders sync.WaitGroup
	var isStopped atomic.Bool
	var mutex sync.Mutex
	for index := range payerCount {
		senders.Go(func() {
			for count := 1; !isStopped.Load(); count++ {
				amount := count
				if count%5 == 0 {
					amount += initialBalance
				}
				result, err := r.tryJSONCommand("transfer --node %s --key payer-%d.key --to %s --amount %d --timeout 3s",
					r.getURL(index), index, r.Payee, amount)
				if err == nil && result.Outcome == "applied" {
					mutex.Lock()
					r.Transfers = append(r.Transfers, result)
					mutex.Unlock()
				}
			}
		})
	}
	return func() {
		isStopped.Store(true)
		senders.Wait()
	}
}

// restartNodes calls prepareHome for each node while all are stopped, and starts them with rounds of roundDuration.
func (r *recorder) restartNodes(roundDuration time.Duration, prepareHome func(index int)) {
	for _, index := range resumedIndexes {
		r.stopProcess(r.processes[index])
	}
	for _, index := range resumedIndexes {
		prepareHome(index)
		r.editConfig(getHome(recordedChain, index), func(settings *config.Config) {
			duration := config.Duration{Duration: roundDuration}
			settings.Storage.DiskCap = config.MinDiskCap
			settings.Consensus.MinRound, settings.Consensus.IdleRound = duration, duration
		})
		r.processes[index] = r.startNode(getHome(recordedChain, index))
	}
}

// writeIndexesAndPrune extends the chain until each node has index files, and makes two validators prune.
func (r *recorder) writeIndexesAndPrune() {
	const prunedCount = 2
	stopLoad := r.startTransfers()
	time.Sleep(3 * time.Second)
	stopLoad()
	r.restartNodes(5*time.Millisecond, func(int) {})
	for _, index := range resumedIndexes {
		waitUntil(r.t, func() error {
			if paths, _ := filepath.Glob(r.getPath(getHome(recordedChain, index) + "/data/index/transfers/*.index")); len(paths) == 0 {
				return fmt.Errorf("node %d has no index file", index)
			}
			return nil
		})
	}
	r.waitForStatus(r.getURL(0), "voting", r.waitForStatus(r.getURL(0), "voting", 0).Era+2)
	r.restartNodes(70*time.Millisecond, func(index int) {
		// Padding makes the oldest segment exceed the disk cap, so that the recording stays small.
		if paths, _ := filepath.Glob(r.getPath(getHome(recordedChain, index) + "/data/blocks/*.blocks")); index < prunedCount {
			testutil.RequireNoError(r.t, os.Truncate(paths[0], int64(config.MinDiskCap)))
		}
	})
	for index := range prunedCount {
		waitUntil(r.t, func() error {
			if r.waitForStatus(r.getURL(index), "voting", 0).EarliestHeight <= 1 {
				return fmt.Errorf("validator %d has pruned no block", index)
			}
			return nil
		})
	}
}

func (r *recorder) restoreSnapshot() {
	r.waitForStatus(r.getURL(restoredIndex), "voting", 3)
	r.stopProcess(r.processes[restoredIndex])
	nodeHome := getHome(recordedChain, restoredIndex)
	for _, name := range []string{"blocks", "ledger", "index"} {
		testutil.RequireNoError(r.t, os.RemoveAll(r.getPath(nodeHome+"/data/"+name)))
	}
	r.processes[restoredIndex] = r.startNode(nodeHome)
	if status := r.waitForStatus(r.getURL(restoredIndex), "voting", 4); status.EarliestHeight <= 1 {
		r.t.Fatalf("validator %d has status %+v, expected a restored snapshot", restoredIndex, status)
	}
}

func (r *recorder) killAtRound(round uint64) {
	r.Statuses = map[int]commandOutput{}
	for count, isDue := 0, false; !isDue; count++ {
		index := resumedIndexes[count%len(resumedIndexes)]
		output := r.runCommand("status --node %s --json", r.getURL(index))
		r.Statuses[index] = decodeLines[commandOutput](r.t, output)[0]
		isDue = count >= len(resumedIndexes) && index != observerIndex && r.Statuses[index].Round == round
	}
	r.signalNodes(syscall.SIGSTOP, resumedIndexes...)
	for _, process := range r.processes {
		r.killProcess(process)
	}
}

// writeRecording packs the homes, and then resumes them to list the blocks that were final before the kill.
func (r *recorder) writeRecording(path string) {
	logPaths, err := filepath.Glob(r.getPath("*.log"))
	testutil.RequireNoError(r.t, err)
	paymentPaths, err := filepath.Glob(r.getPath("payment-*.json"))
	testutil.RequireNoError(r.t, err)
	for _, unneededPath := range append(slices.Concat(logPaths, paymentPaths), r.getPath(".config"), r.getPath(".cache")) {
		testutil.RequireNoError(r.t, os.RemoveAll(unneededPath))
	}
	file, err := os.Create(path)
	testutil.RequireNoError(r.t, err)
	archive := zip.NewWriter(file)
	testutil.RequireNoError(r.t, archive.AddFS(os.DirFS(r.directory)))

	for _, index := range resumedIndexes {
		r.requireRecoveryWithoutPeers(&r.recording, index)
		r.LastHeight = max(r.LastHeight, r.Statuses[index].FinalizedHeight)
	}
	for _, transfer := range r.Transfers {
		r.LastHeight = max(r.LastHeight, transfer.Height)
	}
	for _, index := range resumedIndexes {
		r.startNode(getHome(recordedChain, index))
	}
	r.Blocks = r.listBlocks(observerIndex, 1, r.LastHeight)
	r.History = r.waitForSuccess("history %s --node %s --json", r.Payee, r.getURL(observerIndex))
	writer, err := archive.Create("recording.json")
	testutil.RequireNoError(r.t, err)
	testutil.RequireNoError(r.t, errors.Join(json.NewEncoder(writer).Encode(r.recording), archive.Close(), file.Close()))
	r.t.Logf("%d transfers, statuses %+v", len(r.Transfers), r.Statuses)
}
