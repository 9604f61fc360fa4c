package main

import (
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/node/config"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

const initialBalance = 1_000_000

// Node index uses the ports from basePort + 3*index: peers, API, metrics.
func (w *workspace) getAddress(index, portOffset int) string {
	return fmt.Sprint("127.0.0.1:", w.basePort+3*index+portOffset)
}

func (w *workspace) getURL(index int) string { return "http://" + w.getAddress(index, 1) }

func getHome(chainName string, index int) string { return fmt.Sprintf("%s-%d", chainName, index) }

func (w *workspace) initializeHome(chainName string, index int, flags string) string {
	return w.runCommand("init --home %s --genesis %s/genesis.json --api-address %s --metrics-address %s %s",
		getHome(chainName, index), chainName, w.getAddress(index, 1), w.getAddress(index, 2), flags)
}

// launchNetwork follows docs/operations.md with the validator keys INDEX.key, and creates those that are missing.
func (w *workspace) launchNetwork(chainName, accountList string, indexes ...int) map[int]*exec.Cmd {
	var registrations []string
	for _, index := range indexes {
		if _, err := os.Stat(w.getPath(fmt.Sprint(index, ".key"))); err != nil {
			w.runCommand("keygen --out %d.key", index)
		}
		name := getHome(chainName, index) + ".json"
		weight := 1
		if w.weights != nil {
			weight = w.weights[index]
		}
		w.writeFile(name, w.runCommand("genesis register --key %d.key --chain %s --name operator-%d --address %s --weight %d",
			index, chainName, index, w.getAddress(index, 0), weight))
		registrations = append(registrations, name)
	}
	w.runCommand("genesis build --chain %s --accounts %s --out %s --era-rounds %d --snapshot-interval %d %s",
		chainName, accountList, chainName, w.eraRounds, w.snapshotInterval, strings.Join(registrations, " "))
	processes := map[int]*exec.Cmd{}
	for _, index := range indexes {
		w.initializeHome(chainName, index, fmt.Sprintf("--key %d.key", index))
		if w.configureNode != nil {
			w.configureNode(index)
		}
		processes[index] = w.startNode(getHome(chainName, index))
	}
	for _, index := range indexes {
		w.waitForStatus(w.getURL(index), "voting", 0)
	}
	return processes
}

// launchFundedNetwork launches the chain "first" with four validators, and funds payer.key.
func (w *workspace) launchFundedNetwork() (processes map[int]*exec.Cmd, payer, payee string) {
	payer, payee = w.runCommand("keygen --out payer.key"), w.runCommand("keygen --out payee.key")
	w.writeFile("accounts.csv", fmt.Sprintf("address,balance\n%s,%d\n", payer, initialBalance))
	return w.launchNetwork("first", "accounts.csv", 0, 1, 2, 3), payer, payee
}

func TestLaunchObserveAndProve(t *testing.T) {
	w := newWorkspace(t)
	_, _, payee := w.launchFundedNetwork()
	earlier := w.requireTransfer(w.getURL(0), "payer.key", payee, 5000)
	w.waitForStatus(w.getURL(0), "voting", 2)
	if output := w.initializeHome("first", 4, "--archive"); !strings.Contains(output, "an observer") {
		t.Errorf("init printed %s", output)
	}
	w.startNode(getHome("first", 4))
	w.waitForStatus(w.getURL(4), "observing", 2)
	later := w.requireTransfer(w.getURL(4), "payer.key", payee, 700)
	for _, id := range []string{earlier.ID, later.ID} {
		waitUntil(t, func() error {
			_, err := w.tryCommand("proof %s --node %s --genesis first/genesis.json --out proof.json", id, w.getURL(4))
			return err
		})
		if verified, err := w.tryJSONCommand("verify proof.json --genesis first/genesis.json"); err != nil || verified.ID != id || verified.Outcome != "applied" {
			t.Errorf("verify printed %+v with error %v, expected transfer %s", verified, err, id)
		}
	}
}

func TestValidatorChangesAddress(t *testing.T) {
	w := newWorkspace(t)
	processes, _, payee := w.launchFundedNetwork()
	movedHome, newAddress := getHome("first", 1), w.getAddress(5, 0)
	w.stopProcess(processes[1])
	configPath := w.getPath(movedHome + "/config.toml")
	settings, err := config.Load(configPath)
	testutil.RequireNoError(t, err)
	settings.Peers.AdvertisedAddress = newAddress
	testutil.RequireNoError(t, settings.Save(configPath))
	moved := w.startNode(movedHome)
	w.waitForStatus(w.getURL(1), "voting", 0)
	w.stopProcess(processes[3])
	// The remaining quorum includes the moved validator.
	w.requireTransfer(w.getURL(1), "payer.key", payee, 5000)

	w.stopProcess(moved)
	w.stopProcess(processes[0])
	w.startNode(getHome("first", 0))
	w.waitForStatus(w.getURL(0), "no_quorum", 0)
	if peers := w.runCommand("peers --node %s --json", w.getURL(0)); !strings.Contains(peers, newAddress) {
		t.Errorf("a restarted peer has forgotten the address %s:\n%s", newAddress, peers)
	}
}

func TestExportFromHaltedNetworkLaunchesNewGenesis(t *testing.T) {
	w := newWorkspace(t)
	processes, payer, payee := w.launchFundedNetwork()
	const pay = "transfer --node %s --key payer.key --to %s --amount 5000 --payment-file payment.json --timeout %s"
	w.runCommand(pay, w.getURL(0), payee, testTimeout)
	// After two fees, the payer is left below the minimum balance.
	w.requireTransfer(w.getURL(0), "payer.key", payee, initialBalance-5003)
	w.waitForBalance(w.getURL(1), payer, 1)
	for index := range 4 {
		w.waitForRole(index, "holder")
	}
	for _, index := range []int{2, 3} {
		w.killProcess(processes[index])
		testutil.RequireNoError(t, os.RemoveAll(w.getPath(getHome("first", index))))
	}
	w.waitForStatus(w.getURL(0), "no_quorum", 0)
	w.requireFailure("no_quorum", "transfer --node %s --key payee.key --to %s --amount 1 --timeout %s",
		w.getURL(0), payer, w.loadProbe.SelectTimeout(3*time.Second, 30*time.Second))
	w.requireFailure("in use by another process", "export --home first-0 --out export-0.csv")
	w.stopProcess(processes[0])
	w.killProcess(processes[1])
	var exports [2][]byte
	for index := range exports {
		w.runCommand("export --home first-%d --out export-%d.csv", index, index)
		var err error
		exports[index], err = os.ReadFile(w.getPath(fmt.Sprintf("export-%d.csv", index)))
		testutil.RequireNoError(t, err)
	}
	// The first line states the height, and the nodes may have stopped a few empty blocks apart.
	_, rows, _ := strings.Cut(string(exports[0]), "\n")
	if _, otherRows, _ := strings.Cut(string(exports[1]), "\n"); rows != otherRows {
		t.Errorf("exports differ:\n%s\n%s", exports[0], exports[1])
	}

	highestIndex, accountList := w.selectHighestExport(0, 1)
	origin, _, _ := strings.Cut(string(exports[highestIndex]), "\n")
	stated := regexp.MustCompile(`height=(\d+) commit_hash=(\w+)`).FindStringSubmatch(origin)
	w.launchNetwork("second", accountList, 0, 1, 4, 5)
	w.waitForBalance(w.getURL(4), payee, initialBalance-3)
	// A rerun of a payment of the exported chain must not pay again.
	w.requireFailure("chain", pay, w.getURL(5), payee, testTimeout)
	w.requireTransfer(w.getURL(5), "payee.key", payer, 40)
	w.waitForBalance(w.getURL(0), payer, 41)

	w.writeFile("third.json", w.runCommand("genesis register --key 0.key --chain third --name a --address %s", w.getAddress(0, 0)))
	const build = "genesis build --chain third --out third third.json --accounts "
	w.writeFile("cut.csv", string(exports[highestIndex][:len(exports[highestIndex])-2]))
	w.requireFailure("export is truncated", build+"cut.csv --commit-hash %s --other-export export-%d.csv", stated[2], 1-highestIndex)
	w.requireFailure("an export needs --commit-hash", build+"export-0.csv")
	w.requireFailure("export is of chain first at height", build+"export-0.csv --commit-hash %064d", 1)
	output := w.runCommand(build+"%s", accountList)
	if !strings.Contains(output, fmt.Sprintf("height       %s\ncommit hash  %s\n", stated[1], stated[2])) {
		t.Errorf("the build does not print the origin %q:\n%s", origin, output)
	}
}

func TestValidatorReturnsWithEmptyOrOldDisk(t *testing.T) {
	testutil.RequireLongTests(t)
	w := newWorkspace(t)
	processes, _, payee := w.launchFundedNetwork()
	nodeHome, backup := w.getPath(getHome("first", 3)), w.getPath("backup")
	w.stopProcess(processes[3])
	testutil.RequireNoError(t, os.CopyFS(backup, os.DirFS(nodeHome+"/data")))
	process := w.startNode(nodeHome)
	w.waitForStatus(w.getURL(3), "voting", 0)
	restoreBackup := func() {
		testutil.RequireNoError(t, os.RemoveAll(nodeHome+"/data"))
		testutil.RequireNoError(t, os.CopyFS(nodeHome+"/data", os.DirFS(backup)))
	}
	var balance uint64
	for _, replaceDisk := range []func(){
		func() { restoreBackup(); w.runCommand("discard-signing-state --home %s", nodeHome) },
		// An operator who forgets that command is protected by the identity of the files.
		restoreBackup,
		func() {
			testutil.RequireNoError(t, os.RemoveAll(nodeHome))
			w.initializeHome("first", 3, "--key 3.key --recover")
		},
	} {
		balance += 5000
		w.requireTransfer(w.getURL(3), "payer.key", payee, 5000)
		era := w.waitForStatus(w.getURL(3), "voting", 0).Era
		w.killProcess(process)
		replaceDisk()
		process = w.startNode(nodeHome)
		if status := w.waitForStatus(w.getURL(3), "voting", 0); status.Era <= era {
			t.Errorf("the validator votes in era %d after it lost its signing state in era %d", status.Era, era)
		}
		w.waitForBalance(w.getURL(3), payee, balance)
	}
	// The remaining quorum includes the restored validator.
	w.stopProcess(processes[2])
	w.requireTransfer(w.getURL(0), "payer.key", payee, 1)
	if evidence := w.runCommand("evidence --node %s --json", w.getURL(0)); evidence != "" {
		t.Errorf("the validator equivocated: %s", evidence)
	}
}

func TestOperatorMistakesAreNamed(t *testing.T) {
	w := newWorkspace(t)
	address := w.runCommand("keygen --out 0.key")
	w.writeFile("0.json", w.runCommand("genesis register --key 0.key --chain first --name a --address %s", w.getAddress(0, 0)))
	w.writeFile("accounts.csv", "address,balance\n"+address+",5000\n")
	w.writeFile("bad.csv", "address,balance\n"+address+",5.000\n")
	w.writeFile("bad.toml", "[storage]\ndisk_cup = '1GiB'\n")
	w.runCommand("genesis build --chain first --accounts accounts.csv --out first 0.json")
	w.initializeHome("first", 0, "--key 0.key")
	for commandLine, expectedText := range map[string]string{
		"keygen --out 0.key":    "file exists",
		"start":                 "--home is required",
		"start --home absent":   "bulrush init",
		"check-config bad.toml": `line 2: unknown key "storage.disk_cup"`,
		"devnet --validators 0": "--validators is 0",
		"genesis register --key 0.key --chain first --name a --address 0.0.0.0:7100":  "wildcard",
		"genesis build --chain other --accounts accounts.csv --out new 0.json":        `is for chain "first"`,
		"genesis build --chain first --accounts accounts.csv --out new 0.json 0.json": "the same key",
		"genesis build --chain first --accounts bad.csv --out new 0.json":             `line 2: balance "5.000"`,
		"genesis build --chain first --accounts accounts.csv --out first 0.json":      "already exists",
		"init --home first-0 --genesis first/genesis.json":                            "already initialized",
		"init --home new --genesis first/genesis.json --api-address 7101":             "api.listen_address",
	} {
		w.requireFailure(expectedText, "%s", commandLine)
	}
}
