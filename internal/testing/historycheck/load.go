//go:build linux

package main

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

const (
	hotWalletCount       = 3
	hotBalance           = 1 << 40
	walletCount          = 28
	singleUseWalletCount = 12000
	// singleUseAmount marks the transfers that no reader resends.
	singleUseAmount = 7
)

type Wallet struct {
	key     ed25519.PrivateKey
	address string
}

type Load struct {
	cluster          *Cluster
	wallets          []*Wallet
	singleUseWallets []*Wallet
	singleUseCount   atomic.Int64
	paymentCount     atomic.Uint64
	isStopping       atomic.Bool
	// isIdle suspends the wallets, but not the readers.
	isIdle  atomic.Bool
	clients sync.WaitGroup

	mutex sync.Mutex
	// submitted holds a sample of all transfers, and finalByNode the latest one that each node reported final.
	submitted   []*Transfer
	finalByNode map[int]*Transfer
}

func newWallet(name string) *Wallet {
	seed := sha256.Sum256([]byte(name))
	key := ed25519.NewKeyFromSeed(seed[:])
	return &Wallet{key, hex.EncodeToString(key[32:])}
}

// signTransfer sets the sender and the signature.
func (w *Wallet) signTransfer(chainID string, transfer *Transfer) {
	transfer.Sender = w.address
	transfer.Signature = hex.EncodeToString(ed25519.Sign(w.key, append([]byte{0x0e}, decodeHex(computeTransferID(chainID, transfer))...)))
}

func newLoad(c *Cluster) *Load {
	l := &Load{cluster: c, finalByNode: map[int]*Transfer{}}
	for index := range walletCount {
		wallet := newWallet(fmt.Sprint("wallet", index))
		l.wallets = append(l.wallets, wallet)
		// Every third wallet has no genesis account, so a transfer must create it.
		if index < hotWalletCount {
			c.record.Balances[wallet.address] = hotBalance
		} else if index%3 != 0 {
			c.record.Balances[wallet.address] = 20000
		}
	}
	for index := range singleUseWalletCount {
		l.singleUseWallets = append(l.singleUseWallets, newWallet(fmt.Sprint("single", index)))
		c.record.Balances[l.singleUseWallets[index].address] = 5000
	}
	return l
}

// signTransfer gives transfer its sender, a new payment id and a signature. It expires after lifetime.
func (l *Load) signTransfer(wallet *Wallet, transfer Transfer, lifetime time.Duration) *Transfer {
	transfer.PaymentID, transfer.ExpiresAt = l.paymentCount.Add(1)*0x9e3779b97f4a7c15, uint64(time.Now().Add(lifetime).Unix())
	wallet.signTransfer(l.cluster.record.ChainID, &transfer)
	return &transfer
}

// signPayment returns a valid transfer to the first wallet that expires after three quarters of the window.
func (l *Load) signPayment(wallet *Wallet, amount uint64) *Transfer {
	return l.signTransfer(wallet, Transfer{Recipient: l.wallets[0].address, Amount: amount, MaxFee: l.cluster.record.Fee}, l.getWindow()*3/4)
}

func (l *Load) getWindow() time.Duration {
	return time.Duration(l.cluster.record.ExpiryWindowSeconds) * time.Second
}

func (l *Load) computeID(transfer *Transfer) string {
	return computeTransferID(l.cluster.record.ChainID, transfer)
}

// signSingleUse returns a valid transfer of a genesis account that signs no other.
func (l *Load) signSingleUse() *Transfer {
	return l.signPayment(l.singleUseWallets[l.singleUseCount.Add(1)], singleUseAmount)
}

func (l *Load) startClient(interval time.Duration, runStep func(random *rand.Rand)) {
	random := rand.New(rand.NewPCG(l.cluster.random.Uint64(), 1))
	l.clients.Go(func() {
		for !l.isStopping.Load() {
			runStep(random)
			time.Sleep(time.Duration(random.Int64N(int64(2 * interval))))
		}
	})
}

func chooseThreshold(random *rand.Rand) int {
	return chooseValue(random, 0, 0, 33, 1, 1+random.IntN(33), 1+random.IntN(66), 1+random.IntN(66), 66)
}

func (l *Load) startMonitors() {
	for _, node := range l.cluster.nodes {
		l.startClient(100*time.Millisecond, func(random *rand.Rand) {
			node.lastStatus.Store(node.callTagged("GetStatus", "monitor", Request{}))
			if random.IntN(4) == 0 {
				node.callTagged(chooseValue(random, "/readyz", "/readyz", "/readyz/voting", "/healthz"), "monitor", Request{})
				node.lastStatus.Store(node.callTagged("GetStatus", "monitor", Request{}))
			}
			if random.IntN(20) == 0 {
				node.callMethod("ListEvidence", Request{})
			}
		})
	}
}

func (l *Load) startTraffic() {
	c := l.cluster
	for index, wallet := range l.wallets {
		l.startWallet(wallet, map[bool]int{true: c.options.batchSize, false: 6}[index < hotWalletCount])
	}
	// These transfers are never resent, so they test that an accepted transfer becomes final.
	for range 4 {
		l.startClient(150*time.Millisecond, func(random *rand.Rand) {
			if !l.isIdle.Load() && l.singleUseCount.Load() < singleUseWalletCount/2 {
				transfer := l.signSingleUse()
				l.rememberTransfer(transfer)
				chooseValue(random, c.nodes...).callTagged("Submit", "single", Request{Transfers: []*Transfer{transfer}, TimeoutMs: 1})
			}
		})
	}
	for _, node := range c.nodes {
		for range 2 {
			l.startClient(time.Duration(len(c.nodes))*8*time.Millisecond, func(random *rand.Rand) { l.sendRead(random, node) })
		}
	}
}

func (l *Load) rememberTransfer(transfer *Transfer) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.submitted = append(l.submitted, transfer)
}

func (l *Load) signRandomTransfer(random *rand.Rand, wallet *Wallet, isHot bool) *Transfer {
	fee, window := l.cluster.record.Fee, l.getWindow()
	transfer := Transfer{
		Recipient: l.wallets[chooseValue(random, random.IntN(hotWalletCount), random.IntN(walletCount))].address,
		Amount:    chooseValue(random, 1, 999, 1000, 1+random.Uint64N(3000)), MaxFee: fee,
	}
	if random.IntN(25) == 0 {
		transfer.Recipient = chooseValue(random, newWallet(fmt.Sprint("new", random.IntN(20000))).address, newWallet(fmt.Sprint("new", random.IntN(20000))).address, treasuryAddress)
	}
	lifetime := window / 2
	if !isHot || random.IntN(200) == 0 {
		transfer.Amount = chooseValue(random, transfer.Amount, transfer.Amount, 0, random.Uint64N(30000), random.Uint64N(300000), 1<<53-1)
		transfer.MaxFee, transfer.Reference = chooseValue(random, fee, fee, fee, fee, 0, 1<<53-1), chooseValue(random, "", "a", strings.Repeat("é", 16))
		lifetime = chooseValue(random, lifetime, lifetime, -time.Hour, 0, time.Second, time.Second, 2*time.Second, window, window+2*time.Second)
	}
	return l.signTransfer(wallet, transfer, lifetime)
}

// startWallet resends each transfer, to random nodes, until it has a result that no retry changes.
func (l *Load) startWallet(wallet *Wallet, batchSize int) {
	c := l.cluster
	var open []*Transfer
	l.startClient(60*time.Millisecond, func(random *rand.Rand) {
		if l.isIdle.Load() {
			return
		}
		for count := 1 + random.IntN(batchSize); count > 0 && len(open) < batchSize; count-- {
			open = append(open, l.signRandomTransfer(random, wallet, batchSize > 6))
		}
		batch := slices.Clone(open)
		batches := [][]*Transfer{batch}
		switch sample := chooseValue(random, batch...); random.IntN(16) {
		case 0, 1: // Another transfer competes for the funds at another node.
			batches = append(batches, []*Transfer{l.signRandomTransfer(random, wallet, false)})
		case 2: // A concurrent resend.
			batches = append(batches, batch)
		case 3: // One sender at two nodes.
			if len(batch) > 1 {
				batches = [][]*Transfer{batch[len(batch)/2:], batch[:len(batch)/2]}
			}
		case 4: // An equal payment with another payment id.
			batches = append(batches, []*Transfer{l.signTransfer(wallet, *sample, time.Until(time.Unix(int64(sample.ExpiresAt), 1e8)))})
		case 5: // A forged transfer and an invalid recipient.
			forged := *sample
			forged.Amount = 777777
			batches = append(batches, []*Transfer{&forged, l.signTransfer(wallet, Transfer{Recipient: invalidAddress, Amount: 5000, MaxFee: c.record.Fee}, l.getWindow()/2)})
		case 6: // A duplicate in one shuffled request.
			batch = append(batch, sample)
			random.Shuffle(len(batch), func(first, second int) { batch[first], batch[second] = batch[second], batch[first] })
			batches[0] = batch
		}
		calls := make([]*Call, len(batches))
		var group sync.WaitGroup
		for index, transfers := range batches {
			l.rememberTransfer(chooseValue(random, transfers...))
			node := chooseValue(random, c.nodes...)
			request := Request{Transfers: transfers, Threshold: chooseThreshold(random), TimeoutMs: chooseValue(random, 1, 40, 400, 400, 400, 1500), WithPath: len(transfers) < 20 && random.IntN(2) == 0,
				HasHexRecipients: random.IntN(20) == 0}
			group.Go(func() { calls[index] = node.callMethod("Submit", request) })
		}
		group.Wait()
		for _, call := range calls {
			for index, result := range call.Response.Results {
				transfer := call.Request.Transfers[index]
				// An unfunded transfer would otherwise occupy its wallet for the whole window.
				if !result.Retryable || result.Reason == "pruned" || (isFundsReason(result.Reason) && random.IntN(2) == 0) {
					open = slices.DeleteFunc(open, func(other *Transfer) bool { return other == transfer })
				}
				if result.Status == "final" {
					l.mutex.Lock()
					l.finalByNode[call.Node] = transfer
					l.mutex.Unlock()
				}
			}
		}
	})
}

func (l *Load) sendRead(random *rand.Rand, node *Node) {
	l.mutex.Lock()
	transfer, count := l.finalByNode[node.index], len(l.submitted)
	if count > 0 && (transfer == nil || random.IntN(3) > 0) {
		transfer = l.submitted[count-1-random.IntN(min(count, chooseValue(random, 30, 500, count)))]
	}
	l.mutex.Unlock()
	if transfer == nil {
		return
	}
	id, threshold, tip := l.computeID(transfer), chooseThreshold(random), node.getStatus().FinalizedHeight
	height := chooseValue(random, 1+random.Uint64N(tip+1), tip+3-random.Uint64N(min(tip, 20)+3), max(node.getStatus().EarliestHeight, 3)-2+random.Uint64N(4))
	address, flag := chooseValue(random, transfer.Sender, transfer.Recipient, transfer.Sender, transfer.Recipient, treasuryAddress), random.IntN(2) == 0
	switch random.IntN(15) {
	case 0, 1:
		node.callMethod("LookupTransfer", Request{ID: id, Threshold: threshold, WithPath: flag})
	case 2:
		node.callMethod("GetProof", Request{ID: id, Threshold: threshold, TimeoutMs: 300, AcceptSummitProof: flag})
	case 3, 4:
		node.callMethod("GetAccount", Request{Address: address, WithProof: flag})
	case 5:
		request := Request{Address: address, Limit: chooseValue(random, 0, 1, 2, 7, 30), WithPath: random.IntN(8) == 0}
		if flag {
			request.From = &Position{height, chooseValue(random, 0, 0, 3, 100000)}
		}
		for pageCount := 0; pageCount < 3 && (node.IsArchive || random.IntN(10) == 0); pageCount++ {
			if request.From = node.callMethod("ListAccountTransfers", request).Response.Next; request.From == nil {
				break
			}
		}
	case 6, 7:
		node.callMethod("ReadBlocks", Request{WaitMs: chooseValue(random, 0, 0, 100), Range: &BlockRange{height, height + random.Uint64N(6), threshold, random.IntN(8) == 0, random.IntN(4) > 0}})
	case 8:
		node.callMethod("GetCommitChain", Request{Height: chooseValue(random, 0, height, height), Threshold: threshold, TimeoutMs: 300, AcceptSummitProof: flag})
	case 9:
		node.callMethod("GetExpiryProofs", Request{Transfers: []*Transfer{transfer}, Threshold: threshold, TimeoutMs: 50})
	case 10:
		node.callMethod("GetTransferParameters", Request{WithProof: true})
	case 11:
		if flag {
			node.callMethod("GetAccount", Request{Address: address, WaitForNewBlocks: true})
		}
	case 12:
		if node.IsArchive && height <= tip {
			node.callMethod("GetAccountProofs", Request{Address: address, Height: height})
		}
	default:
		if transfer.Amount != singleUseAmount {
			node.callTagged("Submit", "resend", Request{Transfers: []*Transfer{transfer}, Threshold: threshold, TimeoutMs: 300, WithPath: flag})
		}
	}
}

// probeFinality submits a new transfer to each node until one is final at 33%, for at most timeout.
func (c *Cluster) probeFinality(timeout time.Duration, nodes ...*Node) (isFinalEverywhere bool) {
	start := c.getTime()
	nodes = filterNodes(nodes, func(node *Node) bool { return !node.isBanned })
	var group sync.WaitGroup
	var finalCount atomic.Int64
	durations := make([]string, len(nodes))
	for index, node := range nodes {
		c.recordMutex.Lock()
		c.record.Events = append(c.record.Events, Event{Time: start, Node: node.index, Action: "expect_finality"})
		c.recordMutex.Unlock()
		group.Go(func() {
			transfer := c.load.signSingleUse()
			if waitUntil(timeout, func() bool {
				results := node.callTagged("Submit", "probe", Request{Transfers: []*Transfer{transfer}, TimeoutMs: 1000}).Response.Results
				if len(results) == 1 && (results[0].Status == "expired" || results[0].Reason == "pruned") {
					transfer = c.load.signSingleUse()
				}
				return len(results) == 1 && results[0].Status == "final"
			}) {
				finalCount.Add(1)
			}
			durations[index] = fmt.Sprintf("%s=%.1f", node.Name, (c.getTime() - start).Seconds())
		})
	}
	group.Wait()
	c.logMessage("seconds until a new transfer is final: %s", strings.Join(durations, " "))
	return int(finalCount.Load()) == len(nodes)
}

// readChain reads every stored block of node, with the transfers if it is an archive.
func (n *Node) readChain(withTransfers bool) {
	for height, failureCount := uint64(1), 0; failureCount < 20; {
		response := &n.callTagged("ReadBlocks", "final", Request{Range: &BlockRange{FromHeight: height, Threshold: 1, WithTransfers: withTransfers, HeadersOnly: !withTransfers}}).Response
		if earliest := parseEarliestHeight(response); earliest > height {
			height = earliest
		} else if response.Code != "" {
			failureCount++
			time.Sleep(50 * time.Millisecond)
		} else if height += uint64(len(response.Blocks)); height > response.FinalHeight {
			return
		}
	}
}
