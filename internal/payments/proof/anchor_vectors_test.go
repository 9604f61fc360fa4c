package proof_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"os"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bulrush-network/bulrush/client"
	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/membership"
	"github.com/bulrush-network/bulrush/internal/payments/proof"
	"github.com/bulrush-network/bulrush/internal/payments/proof/accountproof/accountprooftest"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/rpc/rpctest"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

const anchorVectorsPath = "testdata/anchors.json"

// anchorVectors has the text of each anchor by its name. The anchor "none" is empty.
type anchorVectors struct {
	Genesis json.RawMessage   `json:"genesis"`
	Anchors map[string]string `json:"anchors"`
	Files   []anchorVector    `json:"files"`
}

type anchorVector struct {
	Name             string          `json:"name"`
	ThresholdPercent chain.Percent   `json:"threshold_percent"`
	ValidAnchors     []string        `json:"valid_anchors"`
	File             json.RawMessage `json:"file"`
}

// anchorVectorBuilder has a chain with a transfer in the genesis epoch, and one in the epoch of each of three anchors.
type anchorVectorBuilder struct {
	vectorBuilder
	vectors anchorVectors
	anchors [4]membership.Anchor
	heights [4]chain.Height
}

// addVector takes the arguments of addFile.
func (b *anchorVectorBuilder) addVector(name string, threshold chain.Percent, contents []byte, replacements map[string]any, validAnchors ...string) {
	b.addFile(name, true, contents, replacements)
	b.vectors.Files = append(b.vectors.Files, anchorVector{name, threshold, append([]string{}, validAnchors...), b.Files[len(b.Files)-1].File})
}

// addAnchor adds anchor with four fields, once within the trust period and once expired.
func (b *anchorVectorBuilder) addAnchor(name string, anchor membership.Anchor) {
	for suffix, confirmedAt := range map[string]uint32{"": math.MaxUint32, ", expired": 1} {
		b.vectors.Anchors[name+suffix] = fmt.Sprintf("%d:%s:%d:%s", anchor.Epoch, anchor.Hash, confirmedAt, anchor.SummaryHash)
	}
}

// buildHistory returns the history of a client with the anchor of anchorIndex.
func (b *anchorVectorBuilder) buildHistory(anchorIndex int) *membership.History {
	complete := b.ledger.GetHistory()
	history := membership.NewVerifierHistory(complete.GetGenesis(), b.anchors[anchorIndex], complete.GetVerifier())
	testutil.RequireNoError(b.t, history.AddEncodedTransitions(1, complete.EncodeTransitions(1, proof.MaxFileSize)))
	return history
}

// encodeReceipt proves the transfer at height with a certificate for lastHeight.
func (b *anchorVectorBuilder) encodeReceipt(anchorIndex int, height, lastHeight chain.Height) []byte {
	receipt := proof.Proof{Entry: b.readBlock(height).Entries[0], Position: api.Position{Height: height}}
	receipt.Chain.Certificate = b.ledger.Certify(b.readBlock(lastHeight).Commit, rpctest.ValidatorCount)
	for ; height < lastHeight; height++ {
		receipt.Chain.Commits = append(receipt.Chain.Commits, b.readBlock(height).Commit)
	}
	contents, err := receipt.EncodeFile(b.ledger.Network.ChainID, b.buildHistory(anchorIndex))
	testutil.RequireNoError(b.t, err)
	return contents
}

func (b *anchorVectorBuilder) addReceipts() {
	heights, history := b.heights, b.ledger.GetHistory()
	anchored := b.encodeReceipt(2, heights[3], heights[3])
	b.addVector("anchored receipt", 33, anchored, nil, "second", "second, expired", "third")
	b.addVector("anchored receipt of the anchor's epoch", 33, b.encodeReceipt(2, heights[2], heights[2]), nil, "second", "second, expired")
	b.addVector("anchored receipt with a later certificate", 33, b.encodeReceipt(2, heights[2], heights[3]), nil, "second", "second, expired")
	anchorFields := b.readAnchorFields(anchored)
	b.addVector("summary beside a certificate of the genesis keys", 33, b.encodeReceipt(0, heights[0], heights[0]), anchorFields)
	b.addVector("summary beside a commit from before it", 33, b.encodeReceipt(0, heights[1], heights[2]), anchorFields)
	b.addVector("summary without its later transition", 33, anchored, map[string]any{"transitions": []string{}})

	complete := b.encodeReceipt(0, heights[3], heights[3])
	b.addVector("receipt from the genesis", 33, complete, nil, "none", "first", "second", "third", "second without summary", "second with another summary")
	var transitions []proof.HexBytes
	for _, encoded := range history.EncodeTransitions(1, proof.MaxFileSize) {
		transitions = append(transitions, encoded)
	}
	b.addVector("receipt without the transition to the anchor", 33, b.encodeReceipt(0, heights[1], heights[1]), map[string]any{"transitions": transitions[:b.anchors[1].Epoch]}, "none", "first")
	// Each transition is certified at 41%.
	b.addVector("receipt from the genesis above the threshold of the transitions", 50, complete, nil, "third")
	b.addVector("anchored receipt above the threshold of the transitions", 50, anchored, nil, "third")
}

func (b *anchorVectorBuilder) addExpiryAndBalance() {
	chainID, key := b.ledger.Network.ChainID, rpctest.DeriveKey("account", 0)
	expired := transfer.Transfer{Sender: key.GetPublicKey(), Recipient: key.GetPublicKey(), Amount: 1, ExpiresAt: b.ledger.GetTime().ToSeconds() + 1}
	expired.Sign(chainID, key)
	b.ledger.AdvanceTime(rpctest.WindowSeconds * time.Second)
	absences, absenceErr := b.ledger.ReadExpiryProofs(b.t.Context(), []transfer.Key{expired.GetKey(expired.ComputeID(chainID))}, 1)
	state, stateErr := b.ledger.ProveAccount(b.t.Context(), expired.Sender)
	account, accountErr := b.ledger.GetAccount(b.t.Context(), expired.Sender)
	testutil.RequireNoError(b.t, errors.Join(absenceErr, stateErr, accountErr))
	commitChain := b.certifyCommit(b.readBlock(absences[0].Height).Commit)
	expiryFile, expiryErr := (&proof.Expiry{Transfer: expired, Absence: absences[0].Absence, Chain: *commitChain}).EncodeFile(chainID, b.buildHistory(2))
	var statement proof.Statement
	statement.Closing.Balance = account.Balance
	balance := proof.Balance{Address: expired.Sender, State: state, Closing: proof.Cutoff{Height: absences[0].Height}}
	balanceFile, balanceErr := balance.EncodeFile(b.buildHistory(2), &statement, []*api.CommitChain{commitChain})
	testutil.RequireNoError(b.t, errors.Join(expiryErr, balanceErr))
	b.addVector("anchored expiry", 33, expiryFile, nil, "second", "second, expired", "third")
	b.addVector("anchored balance", 33, balanceFile, nil, "second", "second, expired", "third")
}

// encodeSnapshotBalance proves an account that is not in the genesis, in a snapshot at height, with the last commit.
func (b *anchorVectorBuilder) encodeSnapshotBalance(anchorIndex int, height chain.Height) []byte {
	account := accountprooftest.Account{Address: chain.PublicKey{1}, Balance: 5000}
	snapshot := accountprooftest.NewState(height, b.readBlock(height).Commit.Time, []accountprooftest.Account{account})
	snapshot.GenesisCount = 0
	commit := b.readBlock(b.ledger.GetFinalHeight(1)).Commit
	commit.SnapshotRoot = snapshot.ComputeHash()
	encoded, err := snapshot.ProveSnapshot(account.Address)
	testutil.RequireNoError(b.t, err)
	var statement proof.Statement
	statement.Closing.Balance = account.Balance
	balance := proof.Balance{Address: account.Address, State: api.AccountProof{CommitHeight: commit.Height, Encoded: encoded}, Closing: proof.Cutoff{Height: height}}
	contents, err := balance.EncodeFile(b.buildHistory(anchorIndex), &statement, []*api.CommitChain{b.certifyCommit(commit)})
	testutil.RequireNoError(b.t, err)
	return contents
}

// readAnchorFields returns the fields by which contents starts at an anchor.
func (b *anchorVectorBuilder) readAnchorFields(contents []byte) map[string]any {
	var fields map[string]any
	testutil.RequireNoError(b.t, json.Unmarshal(contents, &fields))
	return map[string]any{"epoch_summary": fields["epoch_summary"], "transitions": fields["transitions"]}
}

func (b *anchorVectorBuilder) addSnapshotBalances() {
	entry, err := b.ledger.GetHistory().GetEntry(b.anchors[2].Epoch)
	testutil.RequireNoError(b.t, err)
	height := entry.Network.FirstHeight - 1
	anchored, earlier := b.encodeSnapshotBalance(2, height), b.encodeSnapshotBalance(2, height-1)
	b.addVector("anchored snapshot at the start of the anchor's epoch", 33, anchored, nil, "second", "second, expired")
	b.addVector("snapshot before the anchor's epoch", 33, earlier, nil, "none", "first", "second", "third", "second without summary", "second with another summary")
	b.addVector("summary beside a snapshot from before it", 33, earlier, b.readAnchorFields(anchored))
}

// The minimum balance is lowered between the genesis and the snapshot, and the anchor follows that.
func TestSnapshotBeforeTheAnchorHasTheSpendableBalanceOfItsEpoch(t *testing.T) {
	ledger := rpctest.NewChain(t, "anchors")
	b := &anchorVectorBuilder{vectorBuilder: vectorBuilder{t: t, ledger: ledger}}
	ledger.ApplyActions(t, membership.Action{Kind: membership.SetParameter, Name: "minimum_balance", Value: 100})
	height := ledger.GetFinalHeight(1)
	ledger.ApplyActions(t, membership.Action{Kind: membership.SetParameter, Name: "minimum_balance", Value: 10})
	ledger.Order(ledger.SignTransfer(0, 1, 1))
	b.anchors[1] = ledger.GetHistory().BuildAnchor(ledger.GetHistory().GetLatest().Network)
	network, err := client.ParseGenesis(ledger.Genesis)
	testutil.RequireNoError(t, err)
	network.Anchor = client.Anchor{Epoch: b.anchors[1].Epoch, Hash: b.anchors[1].Hash, ConfirmedAt: time.Now(), SummaryHash: b.anchors[1].SummaryHash}
	balance, _, err := client.VerifyBalanceFile(b.encodeSnapshotBalance(1, height), network, 33)
	if testutil.RequireNoError(t, err); balance.SpendableBalance != balance.Balance-100 {
		t.Errorf("SpendableBalance is %d of %d, expected 100 less", balance.SpendableBalance, balance.Balance)
	}
}

func buildAnchorVectors(t *testing.T) anchorVectors {
	ledger := rpctest.NewChain(t, "anchors")
	b := &anchorVectorBuilder{vectorBuilder: vectorBuilder{t: t, ledger: ledger}, vectors: anchorVectors{Genesis: ledger.Genesis, Anchors: map[string]string{"none": ""}}}
	for index, name := range []string{"none", "first", "second", "third"} {
		if index > 0 {
			if index < 3 {
				ledger.ReplaceKey(t, index, name)
			}
			ledger.ApplyActions(t, membership.Action{Kind: membership.SetParameter, Name: "transfer_fee", Value: uint64(9 + index)})
			b.anchors[index] = ledger.GetHistory().BuildAnchor(ledger.GetHistory().GetLatest().Network)
			b.addAnchor(name, b.anchors[index])
		}
		time.Sleep(time.Second)
		signed := ledger.SignTransfer(0, uint64(index), 1)
		signed.MaxFee = 20
		signed.Sign(ledger.Network.ChainID, rpctest.DeriveKey("account", 0))
		ledger.Order(signed)
		b.heights[index] = ledger.GetFinalHeight(1)
	}
	second, third := b.anchors[2], b.anchors[3]
	b.vectors.Anchors["second without summary"] = fmt.Sprintf("%d:%s:%d", second.Epoch, second.Hash, uint32(math.MaxUint32))
	b.vectors.Anchors["second without summary, expired"] = fmt.Sprintf("%d:%s:1", second.Epoch, second.Hash)
	b.vectors.Anchors["genesis with a summary, expired"] = fmt.Sprintf("0:%s:1:%s", ledger.GetHistory().GetGenesis().GetEpochHash(), second.SummaryHash)
	b.addAnchor("second with another hash", membership.Anchor{Epoch: second.Epoch, Hash: third.Hash, SummaryHash: second.SummaryHash})
	b.addAnchor("second with another summary", membership.Anchor{Epoch: second.Epoch, Hash: second.Hash, SummaryHash: third.SummaryHash})
	b.addReceipts()
	b.addExpiryAndBalance()
	b.addSnapshotBalances()
	return b.vectors
}

// The tests of the TypeScript package check the same file.
func TestAnchorVectorsAreAcceptedAndRefused(t *testing.T) {
	if *updatesVectors {
		synctest.Test(t, func(t *testing.T) {
			contents, err := json.MarshalIndent(buildAnchorVectors(t), "", "  ")
			testutil.RequireNoError(t, errors.Join(err, os.WriteFile(anchorVectorsPath, append(contents, '\n'), 0o600)))
		})
	}
	var vectors anchorVectors
	contents, err := os.ReadFile(anchorVectorsPath)
	testutil.RequireNoError(t, errors.Join(err, json.Unmarshal(contents, &vectors)))
	for name, text := range vectors.Anchors {
		network, err := client.ParseGenesis(vectors.Genesis)
		if testutil.RequireNoError(t, err); text != "" {
			testutil.RequireNoError(t, network.Anchor.UnmarshalText([]byte(text)))
		}
		for _, vector := range vectors.Files {
			if err, isValid := verifyAnyFile(vector.File, network, vector.ThresholdPercent), slices.Contains(vector.ValidAnchors, name); (err == nil) != isValid {
				t.Errorf("%s with the anchor %q: the error is %v, expected the validity %t", vector.Name, name, err, isValid)
			}
		}
	}
}
