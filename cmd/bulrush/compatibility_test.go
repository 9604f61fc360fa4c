package main

import (
	"archive/zip"
	"cmp"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/genesis"
	"github.com/bulrush-network/bulrush/internal/node/config"
	"github.com/bulrush-network/bulrush/internal/node/home"
	"github.com/bulrush-network/bulrush/internal/storage"
	"github.com/bulrush-network/bulrush/internal/storage/wal"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
	"github.com/bulrush-network/bulrush/types"
)

// A recorded network has five validators of weight 1 and an archive. One validator is banned, so
// the quorum needs the signing state of each of the other four.
const (
	recordedChain = "recorded"
	// restoredIndex has restored a snapshot, so it cannot rebuild its ledger from its blocks.
	restoredIndex           = 3
	bannedIndex             = 4
	observerIndex           = 5
	payerCount              = 4
	recordedPayrollRowCount = 3
)

// resumedIndexes are the nodes that must resume.
var resumedIndexes = []int{0, 1, 2, restoredIndex, observerIndex}

// recording is what the recorded release reported. It is stored beside the home directories.
type recording struct {
	// Statuses has, by node index, the last status before the kill.
	Statuses map[int]commandOutput
	// Transfers were reported final before the kill.
	Transfers []commandOutput
	Payers    []string
	Payee     string
	// LastHeight is the highest block that was reported final before the kill.
	LastHeight uint64
	// Blocks, History, Evidence and Proof are the JSON output of the commands. Blocks ends at
	// LastHeight, History is the payee's, and Proof is the output of verify.
	Blocks, History, Evidence, Proof string
	// PendingPayments exist from 2bb55a1 on.
	PendingPayments []pendingPayment
	// PayrollCommand has an unfinished journal, and ProofFiles are further files that verify. Both exist from ec101492 on.
	PayrollCommand string
	ProofFiles     []string
}

// pendingPayment pays the payee, and is unresolved in PaymentFile or, if that is empty, in the nonce file of KeyFile.
type pendingPayment struct {
	KeyFile, PaymentFile string
	Amount               uint64
	IsExecuted           bool
}

func (p *pendingPayment) getExpectedStatus() string {
	return map[bool]string{false: "expired", true: "final"}[p.IsExecuted]
}

// listedTransfer is a transfer in the output of blocks, history and verify.
type listedTransfer struct {
	ID, Outcome, Sender, Recipient string
	Amount, Nonce, Height, Index   uint64
}

type listedBlock struct {
	Height, Fee uint64
	Hash        string
	Transfers   []listedTransfer
}

type listedEvidence struct {
	Validator string
	Era       uint64
}

func decodeLines[Line any](t *testing.T, output string) (lines []Line) {
	t.Helper()
	for decoder := json.NewDecoder(strings.NewReader(output)); decoder.More(); {
		var line Line
		testutil.RequireNoError(t, decoder.Decode(&line))
		lines = append(lines, line)
	}
	return lines
}

func (w *workspace) readFile(name string) string {
	w.t.Helper()
	content, err := os.ReadFile(w.getPath(name))
	testutil.RequireNoError(w.t, err)
	return string(content)
}

func (w *workspace) editConfig(nodeHome string, edit func(*config.Config)) {
	path := w.getPath(nodeHome + "/config.toml")
	settings, err := config.Load(path)
	testutil.RequireNoError(w.t, err)
	edit(&settings)
	testutil.RequireNoError(w.t, settings.Save(path))
}

// waitForSuccess repeats a command until it succeeds.
func (w *workspace) waitForSuccess(format string, arguments ...any) (output string) {
	w.t.Helper()
	waitUntil(w.t, func() (err error) {
		output, err = w.tryCommand(format, arguments...)
		return err
	})
	return output
}

// waitForResolution repeats a command until it succeeds or proves an expiry, for which it fails.
func (w *workspace) waitForResolution(format string, arguments ...any) (output string) {
	w.t.Helper()
	waitUntil(w.t, func() (err error) {
		if output, err = w.tryCommand(format, arguments...); strings.Contains(output, `"status":"expired"`) {
			return nil
		}
		return err
	})
	return output
}

// extractRecording unpacks a recorded network and moves it to the ports of the workspace.
func (w *workspace) extractRecording(path string) (recorded recording) {
	archive, err := zip.OpenReader(path)
	testutil.RequireNoError(w.t, err)
	defer archive.Close()
	testutil.RequireNoError(w.t, os.CopyFS(w.directory, archive))
	for _, file := range archive.File {
		if filepath.Ext(file.Name) == ".key" {
			testutil.RequireNoError(w.t, os.Chmod(w.getPath(file.Name), 0o600))
		}
	}
	for index := range observerIndex + 1 {
		w.editConfig(getHome(recordedChain, index), func(settings *config.Config) {
			settings.API.ListenAddress = w.getAddress(index, 1)
			settings.Metrics.ListenAddress = w.getAddress(index, 2)
			settings.Peers.Addresses = map[string]string{}
			for peer := range observerIndex {
				settings.Peers.Addresses[fmt.Sprint("operator-", peer)] = w.getAddress(peer, 0)
			}
		})
	}
	text := w.readFile("recording.json")
	testutil.RequireNoError(w.t, json.Unmarshal([]byte(text), &recorded))
	// keygen prints an address without the chain's prefix, and up to 2bb55a1 in hex.
	network, err := genesis.Load(w.getPath(recordedChain + "/" + genesis.FileName))
	testutil.RequireNoError(w.t, err)
	// A recording is a disk image, which an earlier run on this host would reveal.
	markerPaths, err := filepath.Glob(fmt.Sprintf("/dev/shm/bulrush-%d/%s-*", os.Geteuid(), network.ChainID))
	testutil.RequireNoError(w.t, err)
	for _, markerPath := range markerPaths {
		testutil.RequireNoError(w.t, os.RemoveAll(markerPath))
	}
	for _, printed := range append(recorded.Payers, recorded.Payee) {
		address, _, err := types.ParseAddressOrHex(network.ChainID, printed)
		testutil.RequireNoError(w.t, err)
		text = strings.ReplaceAll(text, printed, types.FormatAddress(network.ChainID, address))
	}
	testutil.RequireNoError(w.t, json.Unmarshal([]byte(text), &recorded))
	return recorded
}

// TestHomesOfEarlierReleasesResume upgrades the networks that TestRecordHomes has recorded in place, without any command.
func TestHomesOfEarlierReleasesResume(t *testing.T) {
	t.Parallel()
	paths, err := filepath.Glob("testdata/compatibility/*/" + testutil.SelectCoverage("era-middle.zip", "*.zip"))
	if err != nil || len(paths) == 0 {
		t.Fatalf("found %d recordings, with error %v", len(paths), err)
	}
	for _, path := range paths {
		t.Run(strings.TrimPrefix(path, "testdata/compatibility/"), func(t *testing.T) {
			w := newWorkspace(t)
			recorded := w.extractRecording(path)
			for index := range observerIndex + 1 {
				w.bindLogToExtractedFiles(index)
			}
			for _, index := range resumedIndexes {
				w.requireRecoveryWithoutPeers(&recorded, index)
			}
			w.requireResumption(&recorded)
		})
	}
}

// The logs before 2bb55a1 lack the identity of their files, so their homes cannot be recognized as copies.
func TestMovedHomesOfAnEarlierReleaseResumeOnlyAfterTheOverride(t *testing.T) {
	testutil.RequireLongTests(t)
	w := newWorkspace(t)
	recorded := w.extractRecording("testdata/compatibility/2bb55a1/era-end.zip")
	var processes []*exec.Cmd
	for index := range bannedIndex {
		processes = append(processes, w.startNode(getHome(recordedChain, index)))
	}
	for index := range bannedIndex {
		waitUntil(t, func() error {
			status, err := w.tryJSONCommand("status --node %s", w.getURL(index))
			if err == nil && (!strings.Contains(status.Reason, "confirm-moved-home") || status.Era != recorded.Statuses[index].Era) {
				return fmt.Errorf("validator %d has status %+v, expected it to wait for confirm-moved-home in era %d", index, status, recorded.Statuses[index].Era)
			}
			return err
		})
	}
	for index, process := range processes {
		w.stopProcess(process)
		w.runCommand("confirm-moved-home --home %s", getHome(recordedChain, index))
	}
	w.requireResumption(&recorded)
}

// bindLogToExtractedFiles makes an extracted home the original: it repeats the last record that
// ends with the identity of the log's files, with their new identity. Releases before 2bb55a1 wrote none.
func (w *workspace) bindLogToExtractedFiles(index int) {
	const homeKind, ownStartKind, observerIdentityKind, identitySize = 6, 8, 15, 3 * 8
	directory := w.getPath(filepath.Join(getHome(recordedChain, index), home.SigningDirectory))
	identityPaths, _ := filepath.Glob(filepath.Join(directory, "identity*"))
	if len(identityPaths) == 0 {
		return
	}
	identity, err := storage.OSFS{}.GetIdentity(identityPaths[0])
	testutil.RequireNoError(w.t, err)
	var bound []byte
	log, err := wal.OpenLog(storage.OSFS{}, directory, func(record []byte) error {
		if record[0] == homeKind || record[0] == ownStartKind || record[0] == observerIdentityKind {
			bound = slices.Clone(record[:len(record)-identitySize])
		}
		return nil
	})
	testutil.RequireNoError(w.t, err)
	batchFile, err := log.GetBatchFileIdentity()
	for _, field := range []uint64{batchFile.Inode, identity.Inode, uint64(identity.ChangeTime)} {
		bound = binary.BigEndian.AppendUint64(bound, field)
	}
	log.Append(bound)
	testutil.RequireNoError(w.t, errors.Join(err, log.Sync(), log.Close()))
}

// requireResumption starts the network, and requires the recorded chain, the latest rules and new payments.
func (w *workspace) requireResumption(recorded *recording) {
	w.requireRecordedProof(recorded, "proof.json")
	for _, index := range resumedIndexes {
		w.startNode(getHome(recordedChain, index))
	}
	for index := range bannedIndex {
		w.waitForLatestRules(index)
	}
	for index := range payerCount {
		w.requireTransfer(w.getURL(index), fmt.Sprintf("payer-%d.key", index), recorded.Payee, 77)
	}
	last := w.requireTransfer(w.getURL(observerIndex), "payee.key", recorded.Payers[0], 5)
	for _, index := range resumedIndexes {
		w.requireRecordedChain(recorded, index, last.Height)
		w.requireRecordedEvidence(recorded, index)
	}
	w.requireRecordedArchive(recorded)
	w.requireResolvedPayments(recorded)
	w.requireFinishedPayroll(recorded)
	for _, name := range recorded.ProofFiles {
		w.runCommand("verify %s --genesis %s/genesis.json", name, recordedChain)
	}
	w.startNode(getHome(recordedChain, bannedIndex))
	w.waitForReason(bannedIndex, "halted", "banned: ")
}

// requireRecoveryWithoutPeers runs one node alone, so that no peer can replace data that it drops.
func (w *workspace) requireRecoveryWithoutPeers(recorded *recording, index int) {
	process := w.startNode(getHome(recordedChain, index))
	output := w.waitForSuccess("status --node %s --json", w.getURL(index))
	status, expected := decodeLines[commandOutput](w.t, output)[0], recorded.Statuses[index]
	if status.Era != expected.Era || status.FinalizedHeight < expected.FinalizedHeight ||
		status.EarliestHeight != expected.EarliestHeight {
		w.t.Errorf("node %d has status %+v without peers, and had %+v", index, status, expected)
	}
	w.requireRecordedEvidence(recorded, index)
	w.killProcess(process)
}

func (w *workspace) waitForLatestRules(index int) {
	expected := fmt.Sprint("rules_version=", chain.LatestRulesVersion)
	waitUntil(w.t, func() error {
		if !strings.Contains(w.readFile(getHome(recordedChain, index)+".log"), expected) {
			return fmt.Errorf("validator %d has started no era with %s", index, expected)
		}
		return nil
	})
	w.waitForStatus(w.getURL(index), "voting", 0)
}

// requireRecordedEvidence also fails if another validator has signed twice.
func (w *workspace) requireRecordedEvidence(recorded *recording, index int) {
	expected := decodeLines[listedEvidence](w.t, recorded.Evidence)
	waitUntil(w.t, func() error {
		output, err := w.tryCommand("evidence --node %s --json", w.getURL(index))
		if err == nil && !slices.Equal(decodeLines[listedEvidence](w.t, output), expected) {
			return fmt.Errorf("node %d has evidence %q, expected %q", index, output, recorded.Evidence)
		}
		return err
	})
}

func (w *workspace) listBlocks(index int, firstHeight, lastHeight uint64) string {
	return w.waitForSuccess("blocks --node %s --genesis %s/genesis.json --from %d --to %d --details --json",
		w.getURL(index), recordedChain, firstHeight, lastHeight)
}

// requireRecordedChain compares a node's blocks with the recorded ones, and its balances with the
// sum of all transfers up to lastHeight.
func (w *workspace) requireRecordedChain(recorded *recording, index int, lastHeight uint64) {
	blocks := decodeLines[listedBlock](w.t, recorded.Blocks)
	firstHeight := recorded.Statuses[index].EarliestHeight
	listed := decodeLines[listedBlock](w.t, w.listBlocks(index, firstHeight, lastHeight))
	if uint64(len(listed)) != lastHeight-firstHeight+1 {
		w.t.Fatalf("node %d lists %d blocks from height %d to %d", index, len(listed), firstHeight, lastHeight)
	}
	for _, block := range listed {
		if block.Height > recorded.LastHeight {
			blocks = append(blocks, block)
			continue
		}
		expected := blocks[block.Height-1]
		if block.Hash != expected.Hash || !slices.Equal(block.Transfers, expected.Transfers) {
			w.t.Fatalf("node %d has block %+v, expected %+v", index, block, expected)
		}
	}
	balances := map[string]uint64{}
	for _, payer := range recorded.Payers {
		balances[payer] = initialBalance
	}
	for _, block := range blocks {
		for _, transfer := range block.Transfers {
			if balances[transfer.Sender] -= block.Fee; transfer.Outcome == "applied" {
				balances[transfer.Sender] -= transfer.Amount
				balances[transfer.Recipient] += transfer.Amount
			}
		}
	}
	for address, balance := range balances {
		w.waitForBalance(w.getURL(index), address, balance)
	}
}

// requireRecordedArchive reads the archive through both of its indexes.
func (w *workspace) requireRecordedArchive(recorded *recording) {
	flags := fmt.Sprintf("--node %s --genesis %s/genesis.json --json", w.getURL(observerIndex), recordedChain)
	history := decodeLines[listedTransfer](w.t, w.runCommand("history %s %s", recorded.Payee, flags))
	for _, expected := range decodeLines[listedTransfer](w.t, recorded.History) {
		if expected.Height <= recorded.LastHeight && !slices.Contains(history, expected) {
			w.t.Errorf("the payee's history lacks %+v", expected)
		}
	}
	for _, expected := range []commandOutput{recorded.Transfers[0], recorded.Transfers[len(recorded.Transfers)-1]} {
		found := decodeLines[commandOutput](w.t, w.runCommand("lookup %s %s", expected.ID, flags))[0]
		if found.Height != expected.Height || found.Outcome != expected.Outcome {
			w.t.Errorf("lookup printed %+v, expected %+v", found, expected)
		}
	}
	w.runCommand("proof %s --out new-proof.json %s", recorded.Transfers[0].ID, flags)
	w.requireRecordedProof(recorded, "new-proof.json")
}

// requireResolvedPayments requires a proved result for each payment that a nonce file holds without one.
func (w *workspace) requireResolvedPayments(recorded *recording) {
	for _, pending := range recorded.PendingPayments {
		output := w.waitForResolution("resolve %s --node %s --genesis %s/genesis.json --json", cmp.Or(pending.PaymentFile, pending.KeyFile+".nonces"), w.getURL(observerIndex), recordedChain)
		expected := pending.getExpectedStatus()
		if results := decodeLines[commandOutput](w.t, output); len(results) != 1 || results[0].Status != expected {
			w.t.Errorf("resolve printed %s for %+v, expected one payment that is %s", output, pending, expected)
		}
	}
}

func (w *workspace) requireFinishedPayroll(recorded *recording) {
	if recorded.PayrollCommand == "" {
		return
	}
	output := w.waitForSuccess("%s --node %s --genesis %s/genesis.json --json", recorded.PayrollCommand, w.getURL(observerIndex), recordedChain)
	history := w.waitForSuccess("history %s --node %s --json", recorded.Payee, w.getURL(observerIndex))
	if paidCount := strings.Count(history, `"March"`); paidCount != recordedPayrollRowCount {
		w.t.Errorf("pay printed %s, and the payee has %d of its rows, expected %d", output, paidCount, recordedPayrollRowCount)
	}
}

func (w *workspace) requireRecordedProof(recorded *recording, name string) {
	output := w.runCommand("verify %s --genesis %s/genesis.json --json", name, recordedChain)
	if !slices.Equal(decodeLines[listedTransfer](w.t, output), decodeLines[listedTransfer](w.t, recorded.Proof)) {
		w.t.Errorf("verify %s printed %s, expected %s", name, output, recorded.Proof)
	}
}
