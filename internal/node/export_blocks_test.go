package node

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/client"
	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/genesis"
	"github.com/bulrush-network/bulrush/internal/consensus"
	"github.com/bulrush-network/bulrush/internal/crypto/keys"
	"github.com/bulrush-network/bulrush/internal/node/home"
	"github.com/bulrush-network/bulrush/internal/payments/proof"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/storage"
	"github.com/bulrush-network/bulrush/internal/storage/wal"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

func (n *testNode) exportAndRetire(t *testing.T) (summary genesis.Export, path string, err error) {
	path = filepath.Join(t.TempDir(), "accounts.csv")
	summary, err = ExportAccounts(n.directory, path, false)
	return summary, path, err
}

func readSealFile(t *testing.T, exportPath string, summary genesis.Export) *proof.LastSeal {
	file, err := os.Open(exportPath + SealFileSuffix)
	testutil.RequireNoError(t, err)
	seal, err := proof.ReadLastSeal(file, summary.SealRoot, summary.CommitHash)
	testutil.RequireNoError(t, errors.Join(err, file.Close()))
	return seal
}

// truncateLogAfterVote ends the log with the first units that follow its last payload.
func (n *testNode) truncateLogAfterVote(t *testing.T) {
	const recordPayload = 3
	var records [][]byte
	log, err := wal.OpenLog(storage.OSFS{}, filepath.Join(n.directory, home.SigningDirectory), func(record []byte) error {
		records = append(records, slices.Clone(record))
		return nil
	})
	testutil.RequireNoError(t, err)
	payloadIndex := len(records) - 1
	for records[payloadIndex][0] != recordPayload {
		payloadIndex--
	}
	voteIndex := payloadIndex + slices.IndexFunc(records[payloadIndex:], func(record []byte) bool { return record[0] == consensus.FirstRecordKind })
	testutil.RequireNoError(t, errors.Join(log.Rotate(records[:voteIndex+1]...), log.Close(), home.ConfirmMove(n.directory)))
	n.removeMarkers(t)
}

// The home has voted for the transfer's block, and has not learned that it is final.
func TestExportIncludesABlockThatAnotherNodeCanHaveReported(t *testing.T) {
	t.Parallel()
	only, result := createHomeWithUnsyncedTransfer(t)
	only.truncateLogAfterVote(t)
	for range 2 {
		summary, path, err := only.exportAndRetire(t)
		testutil.RequireNoError(t, err)
		if summary.Height != result.Height || summary.FinalHeight >= result.Height || summary.Accounts.Count != 3 || summary.Retirement.Weight != 1 {
			t.Fatalf("the export is %+v, expected the weight 1 and the account that the unfinalized block %d creates", summary, result.Height)
		}
		seal := readSealFile(t, path, summary)
		_, isOrdered := seal.LookupTransfer(result.Transfer.ExpiresAt, result.ID)
		if block, index := seal.FindOutcome(result.ID); !isOrdered || block == nil || block.Outcomes[index] != transfer.Applied {
			t.Errorf("the seal has the transfer: %t, in block %+v, expected it to be applied", isOrdered, block)
		}
		content, err := os.ReadFile(path + SealFileSuffix + proof.SealTransfersSuffix)
		testutil.RequireNoError(t, err)
		transfers, err := seal.ReadTransfers(bytes.NewReader(content))
		if err != nil || !slices.ContainsFunc(slices.Concat(transfers...), func(listed transfer.Transfer) bool { return listed.Recipient == result.Transfer.Recipient }) {
			t.Errorf("the seal's transfers are %v with error %v, expected that of block %d", transfers, err, result.Height)
		}
		// The home must not serve that block.
		if storedHeight := only.readStoredHeight(t); storedHeight != summary.FinalHeight {
			t.Errorf("the home has height %d after the export, expected %d", storedHeight, summary.FinalHeight)
		}
	}
	if _, err := os.Stat(filepath.Join(only.directory, exportLedgerDirectory)); err == nil {
		t.Errorf("%s remains", exportLedgerDirectory)
	}
}

func TestExportRefusesALossOfDataAfterAStart(t *testing.T) {
	t.Parallel()
	for _, isBackupRestored := range []bool{false, true} {
		nodes, backup := createNodes(t, 2), t.TempDir()
		subject, dataDirectory := nodes[0], filepath.Join(nodes[0].directory, home.DataDirectory)
		runNetwork := func() {
			stopSubject, stopPeer := subject.startNode(t), nodes[1].startNode(t)
			subject.waitForMetricsPage(t, "/readyz", http.StatusOK, "voting")
			requireFinalTransfer(t, subject.newClient(t, "http", nil), subject.key)
			stopSubject()
			stopPeer()
		}
		if runNetwork(); isBackupRestored {
			testutil.RequireNoError(t, os.CopyFS(backup, os.DirFS(dataDirectory)))
			runNetwork()
		}
		testutil.RequireNoError(t, errors.Join(os.RemoveAll(dataDirectory), os.CopyFS(dataDirectory, os.DirFS(backup))))
		stopNode := subject.startNode(t)
		subject.waitForMetricsPage(t, "/readyz", http.StatusServiceUnavailable, "start-up query")
		stopNode()
		_, _, err := subject.exportAndRetire(t)
		testutil.CheckErrorContains(t, err, "has lost data or is a copy", "discard-signing-state")

		opened, err := home.Open(subject.directory)
		testutil.RequireNoError(t, err)
		testutil.RequireNoError(t, errors.Join(opened.DiscardSigningState(), opened.Close()))
		if summary, _, err := subject.exportAndRetire(t); err != nil || summary.Retirement.Weight != 0 {
			t.Errorf("the export has weight %d and error %v, expected neither", summary.Retirement.Weight, err)
		}
	}
}

func TestMovedHomeExportsItsWeightOnlyAfterTheConfirmation(t *testing.T) {
	t.Parallel()
	only := createNodes(t, 1)[0]
	stopNode := only.startNode(t)
	only.waitForRole(t, "holder", 0)
	stopNode()
	testutil.RequireNoError(t, os.CopyFS(only.directory+"-moved", os.DirFS(only.directory)))
	only.directory += "-moved"
	testutil.RequireNoError(t, os.Chmod(filepath.Join(only.directory, home.KeyFile), 0o600))
	_, _, err := only.exportAndRetire(t)
	testutil.CheckErrorContains(t, err, "is a copy", "confirm-moved-home")
	testutil.RequireNoError(t, home.ConfirmMove(only.directory))
	if summary, _, err := only.exportAndRetire(t); err != nil || summary.Retirement.Weight != chain.Weight(1) {
		t.Errorf("the export has weight %d and error %v, expected weight 1", summary.Retirement.Weight, err)
	}
}

// Such a home cannot be told from a backup that was taken before the first start.
func TestHomeThatHasNeverSignedExportsNoWeight(t *testing.T) {
	t.Parallel()
	for _, isStarted := range []bool{false, true} {
		subject := createNodes(t, 2)[0]
		if isStarted {
			stopNode := subject.startNode(t)
			subject.waitForMetricsPage(t, "/readyz", http.StatusServiceUnavailable, "start-up query")
			stopNode()
		}
		if summary, _, err := subject.exportAndRetire(t); err != nil || summary.Retirement.Weight != 0 {
			t.Errorf("isStarted is %t: the export has weight %d and error %v, expected neither", isStarted, summary.Retirement.Weight, err)
		}
	}
}

// One of the last blocks, of which the very last is not final, has sealed an ordered transfer.
func TestSealOfAnExportHasTheExpiriesOfItsLastBlocks(t *testing.T) {
	t.Parallel()
	var sealed client.Result
	only, last := createHomeWithUnsyncedTransfer(t, func(only *testNode) {
		wallet := only.newClient(t, "http", nil).NewWallet(only.key.ToEd25519())
		testutil.WaitUntil(t, testTimeout, "a transfer is final before its expiry", func() bool {
			payment := client.Payment{Recipient: keys.Generate().GetPublicKey(), Amount: 5000, ExpiresIn: 2 * time.Second}
			sealed, _ = wallet.SendPayment(t.Context(), payment, client.SubmitOptions{Timeout: testTimeout})
			return sealed.Status == client.StatusFinal
		})
		time.Sleep(time.Until(sealed.Transfer.GetExpiryTime()) + time.Second)
	})
	only.truncateLogAfterVote(t)
	summary, path, err := only.exportAndRetire(t)
	testutil.RequireNoError(t, err)
	seal, expiresAt := readSealFile(t, path, summary), sealed.Transfer.ExpiresAt
	if summary.FinalHeight >= last.Height || seal.Start.ExpiresAt <= expiresAt {
		t.Fatalf("the export is %+v, expected the unfinalized block %d and a sealed expiry %d", summary, last.Height, expiresAt)
	}
	if _, isOrdered := seal.LookupTransfer(expiresAt, sealed.ID); !isOrdered {
		t.Error("the seal lacks the ordered transfer")
	}
	for second := expiresAt - 1; second <= seal.Start.ExpiresAt; second++ {
		if isCovered, isOrdered := seal.LookupTransfer(second, chain.Hash{1}); !isCovered || isOrdered {
			t.Errorf("an unordered transfer with expiry %d has isCovered %t and isOrdered %t, expected only isCovered", second, isCovered, isOrdered)
		}
	}
}

// Histories and deposit streams have only blocks with a proof, and an exported block may have none.
func TestKnownIssueHistoryLacksTheLastExportedBlocks(t *testing.T) {
	t.Parallel()
	only, result := createHomeWithUnsyncedTransfer(t)
	only.truncateLogAfterVote(t)
	summary, _, err := only.exportAndRetire(t)
	if err != nil || summary.Height < result.Height {
		t.Fatalf("the export has height %d and error %v, expected block %d", summary.Height, err, result.Height)
	}
	only.settings.Storage.Archive = true
	defer only.startNode(t)()
	only.waitForMetricsPage(t, "/readyz", http.StatusServiceUnavailable, "retired")
	nodeClient := only.newClient(t, "http", nil)
	for _, err := range nodeClient.StreamBlocks(t.Context(), client.BlockRange{From: 1, To: 1}) {
		testutil.RequireNoError(t, err)
	}
	request := client.HistoryRequest{Address: result.Transfer.Recipient, ToHeight: result.Height}
	testutil.ExpectFailure(t, "without a halt, histories end below the export", func() error {
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		defer cancel()
		page, err := nodeClient.ListAccountTransfers(ctx, request)
		if err == nil && len(page.Entries) == 0 {
			return fmt.Errorf("the history ends at height %d without the transfer of block %d", page.FinalHeight, result.Height)
		}
		return err
	})
}
