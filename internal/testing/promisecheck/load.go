//go:build linux

package main

import (
	"cmp"
	"crypto/ed25519"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	// defaultWalletCount accounts fill more than one snapshot chunk of 32,768 accounts.
	defaultWalletCount = 36000
	// newSenderCount of the accounts that transfers create also send.
	newSenderCount     = 50
	senderWorkerCount  = 12
	commandWorkerCount = 6
	submitTimeout      = 1500 * time.Millisecond
)

type Wallet struct {
	key     ed25519.PrivateKey
	address string
}

// Load generates the client traffic.
type Load struct {
	cluster *Cluster
	wallets []*Wallet
	// funder sends only during the settlement.
	funder *Wallet
	// The first senderCount wallets send repeatedly. Each other wallet sends at most one transfer.
	senderCount    int
	singleUseCount atomic.Int64
	isPaused       atomic.Bool

	mutex    sync.Mutex
	finalIDs []string
	// isSettled holds the transfers with a recorded proof, and the forged ones.
	isSettled map[string]bool
}

func chooseValue[Value any](random *rand.Rand, values ...Value) Value {
	return values[random.IntN(len(values))]
}

func newWallet(seed, index uint64) *Wallet {
	key := ed25519.NewKeyFromSeed(computeHash(0, fmt.Appendf(nil, "%d/%d", seed, index)))
	return &Wallet{key: key, address: hex.EncodeToString(key.Public().(ed25519.PublicKey))}
}

func newLoad(c *Cluster) *Load {
	load, walletCount := &Load{cluster: c, senderCount: 1000, isSettled: map[string]bool{}}, uint64(defaultWalletCount)
	if c.workload.hasLightLoad {
		load.senderCount, walletCount = 20, 300
	}
	for index := range walletCount {
		wallet := newWallet(c.options.seed, index)
		load.wallets = append(load.wallets, wallet)
		c.record.Balances[wallet.address] = []uint64{1_000_000, 20_000, 3000}[index%3]
		if c.workload.maxBatchSize > 0 {
			// Nodes refuse more than 16 overdrafts of one sender, which would limit the rate.
			c.record.Balances[wallet.address] += 1 << 32
		}
	}
	load.funder = newWallet(c.options.seed, math.MaxUint64)
	c.record.Balances[load.getPayer().address], c.record.Balances[load.funder.address] = 1<<30, 1<<40
	return load
}

// getPayer returns the wallet that only the workload payouts uses.
func (l *Load) getPayer() *Wallet { return l.wallets[l.senderCount] }

// startClient calls runIteration repeatedly until the run ends. Each client has its own random stream.
func (c *Cluster) startClient(runIteration func(*rand.Rand)) {
	random := rand.New(rand.NewPCG(c.options.seed, c.random.Uint64()))
	c.clients.Go(func() {
		for !c.isStopping.Load() {
			runIteration(random)
		}
	})
}

func (l *Load) startWorkers() {
	startWorker := func(interval time.Duration, sendRequest func(*rand.Rand)) {
		if l.cluster.workload.hasLightLoad {
			interval = min(30*interval, time.Second)
		}
		l.cluster.startClient(func(random *rand.Rand) {
			if time.Sleep(interval); !l.isPaused.Load() {
				sendRequest(random)
			}
		})
	}
	for range senderWorkerCount {
		startWorker(20*time.Millisecond, l.sendBatch)
	}
	if l.cluster.workload.usesCommandLine {
		for range commandWorkerCount {
			startWorker(150*time.Millisecond, l.sendWithCommand)
		}
	}
	startWorker(40*time.Millisecond, l.sendReplay)
	startWorker(200*time.Millisecond, l.sendForgery)
	startWorker(100*time.Millisecond, l.sendAtWindowBoundary)
	for _, node := range l.cluster.nodes {
		startWorker(150*time.Millisecond, func(random *rand.Rand) { l.sendOnce(random, node) })
	}
}

// chooseWallet draws from a Zipf distribution over the repeated senders.
func (l *Load) chooseWallet(random *rand.Rand) *Wallet {
	return l.wallets[rand.NewZipf(random, 1.1, 1, uint64(l.senderCount)-1).Uint64()]
}

// chooseNewWallet returns one of count wallets that are not in the genesis.
func (l *Load) chooseNewWallet(random *rand.Rand, count uint64) *Wallet {
	return newWallet(l.cluster.options.seed, defaultWalletCount+random.Uint64N(count))
}

func (l *Load) chooseAddress(random *rand.Rand) string {
	switch random.IntN(10) {
	case 0:
		return treasuryAddress
	case 1:
		return l.chooseNewWallet(random, newSenderCount).address
	}
	return l.chooseWallet(random).address
}

// getExpiry returns the Unix second after delay. The nodes share the harness's clock.
func getExpiry(delay time.Duration) uint64 { return uint64(time.Now().Add(delay).Unix()) }

func (l *Load) buildRandomTransfer(random *rand.Rand, sender string, expiresIn time.Duration) Transfer {
	transfer := Transfer{
		Sender: sender, Recipient: l.chooseWallet(random).address, Amount: 1 + random.Uint64N(2000), PaymentID: random.Uint64(),
		ExpiresAt: getExpiry(expiresIn), MaxFee: chooseValue[uint64](random, transferFee, transferFee, 1000),
		Reference: chooseValue(random, "", "", "", "invoice 7", "\x00", "größe \"32\" \x1b[2J\n", "0123456789abcdef0123456789abcdef"),
	}
	switch random.IntN(20) {
	case 0:
		transfer.Amount = 1<<53 - 1 - random.Uint64N(1000)
	case 1:
		transfer.Amount = 1 + random.Uint64N(1_000_000)
	case 2, 3:
		transfer.Recipient = l.chooseNewWallet(random, chooseValue[uint64](random, newSenderCount, 20000)).address
	case 4:
		transfer.Recipient = sender
	case 5, 6:
		transfer.Recipient = chooseValue(random, l.wallets...).address
	}
	return transfer
}

// signTransfer records transfer and returns its id.
func (l *Load) signTransfer(transfer Transfer, key ed25519.PrivateKey) string {
	id := computeTransferID(l.cluster.record.ChainID, transfer)
	transfer.Signature = hex.EncodeToString(ed25519.Sign(key, buildSigningMessage(id)))
	l.cluster.updateRecord(func(r *Record) { r.Transfers[id] = transfer })
	return id
}

// submitTransfers also fetches the proof of each reported expiry.
func (l *Load) submitTransfers(node *Node, ids []string, threshold int, timeout time.Duration) []Result {
	if len(ids) == 0 {
		return nil
	}
	var transfers []Transfer
	l.cluster.updateRecord(func(r *Record) {
		for _, id := range ids {
			transfers = append(transfers, r.Transfers[id])
		}
	})
	for index := range transfers {
		transfers[index].Recipient = formatAddress(transfers[index].Recipient)
	}
	var response struct{ Results []Result }
	request := jsonObject{"transfers": transfers, "threshold_percent": threshold, "timeout_ms": timeout.Milliseconds(), "with_path": true}
	call, err := node.callMethod("Submit", request, &response, timeout+time.Second)
	if errors.Is(err, syscall.ECONNREFUSED) {
		return nil
	}
	l.cluster.updateRecord(func(r *Record) {
		r.Submissions = append(r.Submissions, Submission{call, threshold, slices.Clone(ids), response.Results, r.SettlementHeight > 0})
	})
	var queries []expiryQuery
	for index, result := range response.Results {
		switch result.Status {
		case "final":
			l.markSettled(ids[index])
		case "expired":
			queries = append(queries, expiryQuery{ids[index], transfers[index].ExpiresAt})
		}
	}
	if len(queries) > 0 {
		node.readAbsences(queries)
	}
	return response.Results
}

func (l *Load) markSettled(id string) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.isSettled[id] = true
}

// sendBatch sends transfers of one sender, which other workers may use at the same time.
func (l *Load) sendBatch(random *rand.Rand) {
	c, wallet := l.cluster, l.chooseWallet(random)
	if random.IntN(20) == 0 {
		wallet = l.chooseNewWallet(random, newSenderCount)
	}
	var batches [2][]string
	pattern := chooseValue(random, "pipeline", "pipeline", "split", "duplicate", "equal_payments")
	expiresIn := min(chooseValue(random, 3*time.Second, 12*time.Second), c.getWindow())
	for index := range 1 + random.IntN(cmp.Or(c.workload.maxBatchSize, 12)) {
		transfer := l.buildRandomTransfer(random, wallet.address, expiresIn)
		id := l.signTransfer(transfer, wallet.key)
		switch pattern {
		case "pipeline":
			batches[0] = append(batches[0], id)
		case "split":
			batches[index%2] = slices.Insert(batches[index%2], 0, id)
		case "duplicate":
			batches[0], batches[1] = append(batches[0], id), append(batches[1], id)
		case "equal_payments":
			transfer.PaymentID++
			batches[0], batches[1] = append(batches[0], id), append(batches[1], l.signTransfer(transfer, wallet.key))
		}
	}
	l.resendBatches(random, batches)
}

// sendAtWindowBoundary sends transfers whose window is about to end, or about to start.
func (l *Load) sendAtWindowBoundary(random *rand.Rand) {
	wallet, offset := l.chooseWallet(random), chooseValue(random, 0, 0, 0, l.cluster.getWindow())
	var ids []string
	for _, expiresIn := range []time.Duration{-time.Second, 0, 300 * time.Millisecond, time.Second} {
		ids = append(ids, l.signTransfer(l.buildRandomTransfer(random, wallet.address, offset+expiresIn), wallet.key))
	}
	l.resendBatches(random, [2][]string{ids, slices.Clone(ids)})
}

// resendBatches submits both batches at random nodes until each transfer is final, expired or unfunded.
func (l *Load) resendBatches(random *rand.Rand, batches [2][]string) {
	c, threshold := l.cluster, chooseValue(random, 10, 33, 33, 33, 33, 33, 33, 50)
	for ; len(batches[0])+len(batches[1]) > 0 && !c.isStopping.Load(); threshold = defaultThreshold {
		var results [2][]Result
		var calls sync.WaitGroup
		for index, batch := range batches {
			node := chooseValue(random, c.nodes...)
			calls.Go(func() { results[index] = l.submitTransfers(node, batch, threshold, submitTimeout) })
		}
		calls.Wait()
		isFinished := map[string]bool{}
		l.mutex.Lock()
		for _, result := range slices.Concat(results[:]...) {
			if result.Status == "final" {
				l.finalIDs = append(l.finalIDs, result.ID)
			}
			if result.Status == "final" || result.Status == "expired" || result.Reason == "unknown_sender" || result.Reason == "insufficient_funds" {
				isFinished[result.ID] = true
			}
		}
		l.mutex.Unlock()
		for index := range batches {
			batches[index] = slices.DeleteFunc(batches[index], func(id string) bool { return isFinished[id] })
		}
		if len(isFinished) == 0 {
			time.Sleep(100 * time.Millisecond)
		}
	}
}

// chooseFinalID returns a recent or an arbitrary final transfer, or "" if there is none.
func (l *Load) chooseFinalID(random *rand.Rand) string {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.finalIDs) == 0 {
		return ""
	}
	return chooseValue(random, l.finalIDs[chooseValue(random, 0, max(len(l.finalIDs)-200, 0)):]...)
}

func (l *Load) sendReplay(random *rand.Rand) {
	if id := l.chooseFinalID(random); id != "" {
		l.submitTransfers(chooseValue(random, l.cluster.nodes...), []string{id}, defaultThreshold, 300*time.Millisecond)
	}
}

// takeSingleUseWallet returns nil once all wallets are used.
func (l *Load) takeSingleUseWallet() *Wallet {
	if index := l.senderCount + int(l.singleUseCount.Add(1)); index < len(l.wallets) {
		return l.wallets[index]
	}
	return nil
}

func (l *Load) sendForgery(random *rand.Rand) {
	if wallet := l.takeSingleUseWallet(); wallet != nil {
		id := l.signTransfer(l.buildRandomTransfer(random, wallet.address, chooseValue(random, -time.Minute, l.cluster.getWindow()/2)), l.wallets[0].key)
		l.markSettled(id)
		l.submitTransfers(chooseValue(random, l.cluster.nodes...), []string{id}, defaultThreshold, submitTimeout)
	}
}

// sendOnce does not resend, so the chain shows what the node did with an accepted or refused transfer.
func (l *Load) sendOnce(random *rand.Rand, node *Node) {
	if wallet := l.takeSingleUseWallet(); wallet != nil {
		id := l.signTransfer(l.buildRandomTransfer(random, wallet.address, l.cluster.getWindow()/2), wallet.key)
		l.submitTransfers(node, []string{id}, chooseValue(random, 1, defaultThreshold), chooseValue(random, 10*time.Millisecond, 500*time.Millisecond))
	}
}

// sendWithCommand is sendOnce through `bulrush transfer`, which retries and fails over before it prints one result.
func (l *Load) sendWithCommand(random *rand.Rand) {
	c, wallet := l.cluster, l.takeSingleUseWallet()
	if wallet == nil {
		return
	}
	keyFile := c.writeKeyFile(wallet)
	paymentFile := keyFile + ".payment"
	defer os.Remove(keyFile)
	defer os.Remove(paymentFile)
	arguments := []string{
		"transfer", "--json", "--timeout", "8s", "--genesis", c.getPath("network", "genesis.json"), "--key", keyFile,
		"--to", l.wallets[0].address, "--amount", "1", "--payment-file", paymentFile, "--expires-in", chooseValue(random, "2s", "10m"),
	}
	for _, index := range random.Perm(len(c.nodes))[:1+random.IntN(3)] {
		arguments = append(arguments, "--node", "http://"+c.nodes[index].apiAddress)
	}
	// The exit status is 1 for every result but final, so only the output is evaluated.
	output, _ := exec.Command(c.options.binary, arguments...).Output()
	var printed struct {
		Status, Reason, Outcome string
		Height                  uint64
		Index                   int
	}
	if json.Unmarshal(output, &printed) != nil {
		printed.Status = "no_output"
	}
	id, err := c.recordPaymentFile(paymentFile)
	if err != nil {
		printed.Status += "_unsigned"
	}
	result := Result{ID: id, Status: printed.Status, Reason: printed.Reason, Outcome: printed.Outcome, Height: printed.Height, Index: printed.Index}
	c.updateRecord(func(r *Record) { r.CommandResults = append(r.CommandResults, result) })
}

func (c *Cluster) writeKeyFile(wallet *Wallet) (path string) {
	path = c.getPath("keys", wallet.address)
	requireSuccess(os.WriteFile(path, fmt.Appendf(nil, `{"version":1,"public_key":%q,"seed":"%x"}`, wallet.address, wallet.key.Seed()), 0o600))
	return path
}

// storedTransfer is a transfer as the Go client encodes it.
type storedTransfer struct {
	Transfer
	Amount    uint64 `json:"amount"`
	ExpiresAt uint64 `json:"expires_at"`
	MaxFee    uint64 `json:"max_fee"`
}

func (c *Cluster) recordStoredTransfer(stored storedTransfer) (id string) {
	transfer := stored.Transfer
	transfer.Amount, transfer.ExpiresAt, transfer.MaxFee = stored.Amount, stored.ExpiresAt, stored.MaxFee
	id = computeTransferID(c.record.ChainID, transfer)
	c.updateRecord(func(r *Record) { r.Transfers[id] = transfer })
	return id
}

func (c *Cluster) recordPaymentFile(path string) (id string, err error) {
	var file struct{ Transfer storedTransfer }
	if err := readJSON(path, &file); err != nil {
		return "", err
	}
	return c.recordStoredTransfer(file.Transfer), nil
}
