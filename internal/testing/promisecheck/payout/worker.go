// Package payout has the two programs of the workload payouts that use the Go client and the generated API:
// a worker that pays as a user would, and an entry node that lies about expiry.
package payout

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/bulrush-network/bulrush/client"
)

const (
	amount      = 7
	concurrency = 128
	retryDelay  = 100 * time.Millisecond
)

// Configuration selects the payouts FirstIndex, FirstIndex+Stride and so on, below PayoutCount.
type Configuration struct {
	GenesisFile, KeyFile, Recipient string
	// Directory holds the payment files, which are all that workers share.
	Directory string
	// LogFile holds the reports of this worker's earlier processes.
	LogFile                         string
	Nodes                           []string
	FirstIndex, Stride, PayoutCount int
}

// GetPaymentPath returns the payment file of one payout.
func (c *Configuration) GetPaymentPath(index int) string {
	return filepath.Join(c.Directory, fmt.Sprint(index, ".json"))
}

// Report is one line of a worker's output. Its Status is that of a result, or "stored" after a write to the payment file.
type Report[Transfer any] struct {
	PayoutIndex     int
	Transfer        Transfer
	Status, Outcome string
	Height          uint64
	Index           int
}

type report = Report[client.Transfer]

// reportingStore reports each stored transfer before the client can send it.
type reportingStore struct {
	client.PaymentStore
	payoutIndex int
	writeReport func(report) error
}

func (s reportingStore) CompareAndSwap(ctx context.Context, expected, next client.PaymentRecord) (client.PaymentRecord, error) {
	stored, err := s.PaymentStore.CompareAndSwap(ctx, expected, next)
	if err == nil && stored == next {
		err = s.writeReport(report{PayoutIndex: s.payoutIndex, Transfer: stored.Transfer, Status: "stored"})
	}
	return stored, err
}

func readFinalIndexes(logFile string) (map[int]bool, error) {
	content, err := os.ReadFile(logFile)
	isFinal := map[int]bool{}
	for line := range bytes.Lines(content) {
		var earlier Report[struct{}]
		if bytes.Contains(line, []byte(`"final"`)) && json.Unmarshal(line, &earlier) == nil {
			isFinal[earlier.PayoutIndex] = true
		}
	}
	return isFinal, err
}

// RunWorker repeats each payout of the JSON Configuration until it is final.
func RunWorker(encodedConfiguration string, output io.Writer) error {
	var configuration Configuration
	if err := json.Unmarshal([]byte(encodedConfiguration), &configuration); err != nil {
		return err
	}
	isFinal, err := readFinalIndexes(configuration.LogFile)
	if err != nil {
		return err
	}
	network, err := client.LoadGenesis(configuration.GenesisFile)
	if err != nil {
		return err
	}
	key, err := client.LoadKey(configuration.KeyFile)
	if err != nil {
		return err
	}
	recipient, err := network.ParseAddress(configuration.Recipient)
	if err != nil {
		return err
	}
	connection, err := client.New(client.Config{Network: network, Nodes: configuration.Nodes})
	if err != nil {
		return err
	}
	defer connection.Close()

	var outputMutex sync.Mutex
	writeReport := func(line report) error {
		outputMutex.Lock()
		defer outputMutex.Unlock()
		return json.NewEncoder(output).Encode(line)
	}
	wallet, payment := connection.NewWallet(key), client.Payment{Recipient: recipient, Amount: amount}
	var group errgroup.Group
	group.SetLimit(concurrency)
	for index := configuration.FirstIndex; index < configuration.PayoutCount; index += configuration.Stride {
		if isFinal[index] {
			continue
		}
		store := reportingStore{client.NewFileStore(configuration.GetPaymentPath(index)), index, writeReport}
		group.Go(func() error { return payUntilFinal(wallet, store, payment) })
	}
	return group.Wait()
}

func payUntilFinal(wallet *client.Wallet, store reportingStore, payment client.Payment) error {
	for ; ; time.Sleep(retryDelay) {
		// The client's documentation says to repeat the call after an error and after every status but final.
		result, err := wallet.SendStoredPayment(context.Background(), store, payment, client.SubmitOptions{})
		if err != nil || !result.IsTerminal() {
			continue
		}
		err = store.writeReport(report{store.payoutIndex, result.Transfer, string(result.Status), result.Outcome.String(), uint64(result.Height), int(result.Index)})
		if err != nil || result.Status == client.StatusFinal {
			return err
		}
	}
}
