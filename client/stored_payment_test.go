package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
	"github.com/bulrush-network/bulrush/internal/rpc/rpctest"
)

// memoryStore is a PaymentStore whose writes take a millisecond. A write returns err, after it has taken effect.
type memoryStore struct {
	mutex     sync.Mutex
	record    PaymentRecord
	swapCount int
	err       error
}

func (s *memoryStore) Load(context.Context) (PaymentRecord, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.record, nil
}

func (s *memoryStore) CompareAndSwap(_ context.Context, expected, next PaymentRecord) (PaymentRecord, error) {
	time.Sleep(time.Millisecond)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.record == expected {
		s.record = next
		s.swapCount++
	}
	return s.record, s.err
}

func TestPayoutsArriveOnceDespiteKillsAFalseExpiryAndAStall(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		const payoutCount, workerCount = 40, 8
		ledger, stores, payment := rpctest.NewChain(t, "test"), make([]memoryStore, payoutCount), testPayment
		payment.ExpiresIn = 5 * time.Second
		produceBlocks(t, ledger, time.Second)
		time.AfterFunc(time.Second/4, func() { ledger.SetStalled(true) })
		time.AfterFunc(20*time.Second, func() { ledger.SetStalled(false) })
		// This node reports an expiry at once, and has the transfer ordered later.
		hostile := &forgingBackend{changeKey: func(key *transfer.Key) { key.ExpiresAt = 1 }, faultyBackend: faultyBackend{Chain: ledger,
			submit: func(ctx context.Context, request *api.SubmitRequest, deliver func([]api.Result)) {
				time.AfterFunc(3*time.Second, func() { ledger.Order(request.Transfers...) })
				claimExpiry(ctx, request, deliver)
			}}}
		var workers sync.WaitGroup
		var killCount atomic.Int64
		for workerIndex := range uint64(workerCount) {
			client, servers := startClient(t, ledger, Config{}, hostile, nil, nil)
			preferFirstNode(client)
			time.AfterFunc(time.Duration(workerIndex)*time.Second, servers[1].Stop)
			for payoutIndex := range uint64(payoutCount) {
				workers.Go(func() {
					random := rand.New(rand.NewPCG(workerIndex, payoutIndex))
					for result := (Result{}); result.Status != StatusFinal; {
						time.Sleep(time.Duration(random.IntN(8000)) * time.Millisecond)
						ctx, kill := context.WithTimeout(t.Context(), time.Duration(random.IntN(8000))*time.Millisecond)
						result, _ = client.NewWallet(getAccountKey(0)).SendStoredPayment(ctx, &stores[payoutIndex], payment, SubmitOptions{})
						if kill(); result.Reason == ReasonCanceled {
							killCount.Add(1)
						}
					}
				})
			}
		}
		workers.Wait()
		time.Sleep(time.Minute)
		expectPaymentCount(t, ledger, payoutCount)
		swapCount := 0
		for index := range stores {
			swapCount += stores[index].swapCount
		}
		if swapCount == payoutCount || killCount.Load() == 0 || hostile.queryCount.Load() == 0 {
			t.Errorf("%d signed transfers, %d kills and %d false expiries, expected each fault to take effect", swapCount, killCount.Load(), hostile.queryCount.Load())
		}
	})
}

func TestConcurrentRerunsShareOneSuccessor(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		ledger, store := buildChain(t, 1), new(memoryStore)
		dropping, _ := startClient(t, ledger, Config{}, &faultyBackend{Chain: ledger, submit: ledger.WatchTransfers})
		time.AfterFunc(time.Second, func() { ledger.AdvanceTime(testWindow / 2) })
		first, err := dropping.NewWallet(getAccountKey(0)).SendStoredPayment(t.Context(), store, testPayment, SubmitOptions{Threshold: 40})
		expectNoError(t, err)
		expectResult(t, first, StatusExpired, "")
		produceBlocks(t, ledger, time.Second)
		var reruns sync.WaitGroup
		for range 8 {
			client, _ := startClient(t, ledger, Config{}, nil)
			reruns.Go(func() {
				result, err := client.NewWallet(getAccountKey(0)).SendStoredPayment(t.Context(), store, testPayment, SubmitOptions{})
				if stored, _ := store.Load(t.Context()); result.Outcome != Applied || result.Transfer != stored.Transfer || stored.Threshold != 40 {
					t.Errorf("result is %+v with error %v, and the store has %+v", result, err, stored)
				}
			})
		}
		reruns.Wait()
		expectPaymentCount(t, ledger, 1)
	})
}

func TestRerunKeepsTheThresholdOfThePayment(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		ledger, store := rpctest.NewChain(t, "test"), new(memoryStore)
		produceBlocks(t, ledger, time.Second)
		client, _ := startClient(t, ledger, Config{}, &faultyBackend{Chain: ledger, submit: ledger.WatchTransfers})
		for _, threshold := range []Percent{rpctest.Threshold + 1, 0} {
			result, err := client.NewWallet(getAccountKey(0)).SendStoredPayment(t.Context(), store, testPayment, SubmitOptions{Threshold: threshold, Timeout: time.Minute})
			if result.Status != StatusUnknown || store.swapCount != 1 {
				t.Errorf("result is %+v with error %v after %d signatures, expected unknown after 1", result, err, store.swapCount)
			}
			ledger.AdvanceTime(testWindow)
		}
	})
}

func TestTransferIsSentOnlyOnceItIsStored(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		ledger, store := buildChain(t, 1), &memoryStore{err: io.ErrShortWrite}
		backend := playBehaviors(ledger, refuseAll(ReasonNoQuorum), ledger.Submit)
		client, _ := startClient(t, ledger, Config{}, backend)
		sendPayment := func() (Result, error) {
			return client.NewWallet(getAccountKey(0)).SendStoredPayment(t.Context(), store, testPayment, SubmitOptions{MaxRefusals: 1})
		}
		if _, err := sendPayment(); !errors.Is(err, io.ErrShortWrite) || backend.receivedCount.Load() != 0 {
			t.Fatalf("the error is %v after %d sends, expected that of the store and none", err, backend.receivedCount.Load())
		}
		// A rerun cannot know whether the stored transfer was sent.
		for _, expected := range []Status{StatusUnknown, StatusFinal, StatusFinal} {
			if result, err := sendPayment(); result.Status != expected {
				t.Errorf("result is %+v with error %v, expected %s", result, err, expected)
			}
		}
		expectPaymentCount(t, ledger, 1)
	})
}

func TestStoreOfAnotherPaymentIsNeverReplaced(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		ledger, successor, store := buildChain(t, 1), rpctest.NewChain(t, "successor"), new(memoryStore)
		client, _ := startClient(t, ledger, Config{}, nil)
		_, err := client.NewWallet(getAccountKey(0)).SendStoredPayment(t.Context(), store, testPayment, SubmitOptions{})
		expectNoError(t, err)
		ledger.AdvanceTime(testWindow)
		successor.AdvanceTime(testWindow)
		expectError := func(wallet *Wallet, payment Payment, expected string) {
			t.Helper()
			if _, err := wallet.SendStoredPayment(t.Context(), store, payment, SubmitOptions{}); err == nil || !strings.Contains(err.Error(), expected) || store.swapCount != 1 {
				t.Errorf("the error is %v after %d signatures, expected %q", err, store.swapCount, expected)
			}
		}
		for _, other := range []Payment{
			{Recipient: testPayment.Recipient, Amount: 6, Reference: testPayment.Reference}, {Recipient: testPayment.Recipient, Amount: 5},
			{Recipient: GenerateKey().GetPublicKey(), Amount: 5, Reference: testPayment.Reference},
		} {
			expectError(client.NewWallet(getAccountKey(0)), other, "another payment")
		}
		expectError(client.NewWallet(getAccountKey(1)), testPayment, "another payment")
		successorClient, _ := startClient(t, successor, Config{}, nil)
		expectError(successorClient.NewWallet(getAccountKey(0)), testPayment, "is for chain "+ledger.Network.ChainID.String())
		store.record.Transfer.PaymentID++
		expectError(client.NewWallet(getAccountKey(0)), testPayment, "damaged")
	})
}

func buildRecord(paymentID uint64) PaymentRecord {
	record := PaymentRecord{ChainID: Hash{1}, Threshold: DefaultThreshold, Transfer: Transfer{Amount: 1, PaymentID: paymentID, ExpiresAt: 1}}
	_ = record.Transfer.Reference.UnmarshalText([]byte("<\"é\n\x00>"))
	return record
}

func TestFileStoreHasOneWinnerPerSwap(t *testing.T) {
	t.Parallel()
	path, linkPath := filepath.Join(t.TempDir(), "payment"), filepath.Join(t.TempDir(), "link")
	expectNoError(t, os.Symlink(path, linkPath))
	var expected PaymentRecord
	for round := range uint64(10) {
		records := make([]PaymentRecord, 8)
		var writers sync.WaitGroup
		for index := range records {
			writers.Go(func() {
				var err error
				store := NewFileStore([]string{path, linkPath}[index%2])
				if records[index], err = store.CompareAndSwap(t.Context(), expected, buildRecord(^(100*round + uint64(index)))); err != nil {
					t.Error(err)
				}
			})
		}
		writers.Wait()
		stored, err := NewFileStore(linkPath).Load(t.Context())
		for _, record := range records {
			if err != nil || record != stored || stored == expected {
				t.Fatalf("a writer got %+v, and the file has %+v with error %v", record, stored, err)
			}
		}
		expected = stored
	}
}

func TestFileStoreReplacesNoOtherFile(t *testing.T) {
	t.Parallel()
	record, path := buildRecord(1), filepath.Join(t.TempDir(), "payment")
	valid := string(record.EncodeFile())
	for _, contents := range []string{
		"{}", "null", "text", valid[:len(valid)/2], `{"version":1,"accounts":[]}`, strings.Replace(valid, `"version":1`, `"version":2`, 1),
		strings.Replace(valid, `"amount":1`, `"amount":1,"amount":2`, 1), strings.Replace(valid, `"amount"`, `"Amount"`, 1),
	} {
		expectNoError(t, os.WriteFile(path, []byte(contents), 0o600))
		_, err := NewFileStore(path).CompareAndSwap(t.Context(), PaymentRecord{}, record)
		if stored, _ := os.ReadFile(path); err == nil || !strings.Contains(err.Error(), path) || string(stored) != contents {
			t.Errorf("the error for %q is %v, and the file has %q", contents, err, stored)
		}
	}
	if _, err := NewFileStore(filepath.Dir(path)).Load(t.Context()); err == nil {
		t.Error("a directory was loaded")
	}
	// An editor may add a byte order mark and carriage returns, and mktemp creates an empty file.
	for contents, expected := range map[string]PaymentRecord{fmt.Sprint("\ufeff", strings.ReplaceAll(valid, "\n", "\r\n")): record, "": {}} {
		expectNoError(t, os.WriteFile(path, []byte(contents), 0o600))
		if stored, err := NewFileStore(path).Load(t.Context()); err != nil || stored != expected {
			t.Errorf("%q is loaded as %+v with error %v", contents, stored, err)
		}
	}
}

func FuzzDecodePaymentFile(f *testing.F) {
	f.Add(new(buildRecord(1)).EncodeFile())
	f.Fuzz(func(t *testing.T, contents []byte) {
		record, err := decodePaymentFile(contents)
		if err != nil {
			return
		}
		encoded := record.EncodeFile()
		if decoded, err := decodePaymentFile(encoded); err != nil || decoded != record || !bytes.Equal(decoded.EncodeFile(), encoded) {
			t.Errorf("%+v is decoded again as %+v with error %v", record, decoded, err)
		}
	})
}
