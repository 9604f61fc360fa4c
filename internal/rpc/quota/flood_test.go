package quota

import (
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"net/http/httptest"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

func TestTasksWithoutAStepLeaveNoDeficit(t *testing.T) {
	testutil.RunInBubble(t, func(t *testing.T) {
		scheduler := NewScheduler(50, 1)
		for range 1000 {
			scheduler.NewTask(t.Context(), makeClient(1), ClassPayment).ChargeTime(10 * time.Millisecond)
		}
		start := time.Now()
		testutil.RequireNoError(t, scheduler.NewTask(t.Context(), makeClient(2), ClassPayment).BeginStep())
		if delay := time.Since(start); delay != 0 {
			t.Errorf("another client waited for %s, expected 0", delay)
		}
	})
}

func TestManyNewClientsDoNotStarveAnEarlierOne(t *testing.T) {
	testutil.RunInBubble(t, func(t *testing.T) {
		const cost = 100 * time.Microsecond
		scheduler := NewScheduler(50, 1)
		newTask := func(clientIndex int) *Task {
			task := scheduler.NewTask(t.Context(), Client{}, ClassIdle)
			task.clientIndex = clientIndex
			return task
		}
		earlier := newTask(0)
		for range 1000 {
			testutil.RequireNoError(t, earlier.waitAndCharge(cost))
		}
		for index := range 400 {
			go func() {
				for task := newTask(1 + index); task.waitAndCharge(cost) == nil; {
					continue
				}
			}()
		}
		synctest.Wait()
		start := time.Now()
		testutil.RequireNoError(t, earlier.waitAndCharge(cost))
		// The credit takes 0.8 s, the deficit 1 s, and each round of the clients 0.4 s.
		if delay := time.Since(start); delay > 4*time.Second {
			t.Errorf("the earlier client waited for %s, expected at most 4s", delay)
		}
	})
}

func TestFloodFromManyClientsEvictsItsOwnLeases(t *testing.T) {
	for name, test := range map[string]struct {
		clientCount, survivorCount int
		class                      Class
		isPending                  bool
	}{
		"idle connections": {100, 2, ClassIdle, false},
		"started calls":    {100, 2, ClassPayment, false},
		"pending calls":    {2000, 60, ClassPayment, true},
	} {
		const capacity = 512
		pool := NewPool(capacity)
		var survivors []*Lease
		for range test.survivorCount {
			survivors = append(survivors, pool.NewLease(makeClient(test.clientCount), test.class, func() {}))
			survivors[len(survivors)-1].TryResize(1)
		}
		for index := range 4 * capacity {
			lease := pool.NewLease(makeClient(index%test.clientCount), test.class, func() {})
			lease.SetPending(test.isPending)
			lease.TryResize(1)
		}
		isEvicted := slices.ContainsFunc(survivors, func(lease *Lease) bool { return lease.isEvicted })
		if count := pool.GetStats().EvictedCount; isEvicted || count == 0 {
			t.Errorf("%s: isEvicted is %t after %d evictions, expected false", name, isEvicted, count)
		}
	}
}

func TestSmallTierIsNotEvictedFirst(t *testing.T) {
	const capacity = 512
	pool := NewPool(capacity)
	var leases []*Lease
	for index := range capacity + 16 {
		lease := pool.NewLease(makeClient(min(index, capacity-16)), ClassPayment, func() {})
		lease.SetPending(index >= capacity-16)
		leases = append(leases, lease)
		if !lease.TryResize(1) || (index >= capacity && !leases[index-capacity].isEvicted) {
			t.Fatalf("lease %d did not replace the oldest one", index)
		}
	}
}

func FuzzReadCostIsIndependentOfSplits(f *testing.F) {
	f.Add([]byte("\x00\x00\x01\x01\x05\x00\x00\x00\x01\x82\x00\x00\x00\x00\x00\x00\x00\x00\x01"), uint8(3))
	f.Add([]byte("\x17\x03\x03\x00\x02ab\x17\x03\x03\x00\x00"), uint8(0))
	f.Fuzz(func(t *testing.T, frames []byte, extraChunkBytes uint8) {
		data := bytes.Join([][]byte{[]byte(http2Preface), frames}, nil)
		computeCost := func(chunkBytes int) (cost time.Duration) {
			plaintext := httpScanner{addStream: func() {}}
			var records frameScanner
			for chunk := range slices.Chunk(data, chunkBytes) {
				cost += plaintext.computeReadCost(chunk) - readCost
			}
			for chunk := range slices.Chunk(frames, chunkBytes) {
				cost += records.computeRecordCost(chunk)
			}
			return cost
		}
		if cost, expected := computeCost(1+int(extraChunkBytes)), computeCost(len(data)); cost != expected {
			t.Errorf("cost is %s, expected %s", cost, expected)
		}
	})
}

func TestCanceledHandshakesLeaveNoDeficit(t *testing.T) {
	certificateSource := httptest.NewTLSServer(nil)
	certificateSource.Close()
	testutil.RunInBubble(t, func(t *testing.T) {
		config := &tls.Config{Certificates: certificateSource.TLS.Certificates, SessionTicketsDisabled: true}
		LimitHandshakes(config, 10)
		runHandshake := func(ctx context.Context, host byte) error {
			clientEnd, serverEnd := net.Pipe()
			defer serverEnd.Close()
			clientConfig := &tls.Config{InsecureSkipVerify: true, CurvePreferences: []tls.CurveID{tls.X25519}}
			go func() { _ = tls.Client(clientEnd, clientConfig).Handshake() }()
			return tls.Server(addressedSocket{serverEnd, host}, config).HandshakeContext(ctx)
		}
		for index := range 400 {
			ctx, cancel := context.WithCancel(t.Context())
			time.AfterFunc(50*time.Millisecond, cancel)
			go func() { _ = runHandshake(ctx, byte(2+index%100)) }()
			time.Sleep(time.Millisecond)
		}
		start := time.Now()
		testutil.RequireNoError(t, runHandshake(t.Context(), 1))
		if delay := time.Since(start); delay > time.Second {
			t.Errorf("the handshake took %s, expected at most 1s", delay)
		}
	})
}

type addressedSocket struct {
	net.Conn
	host byte
}

func (s addressedSocket) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.IPv4(127, 0, 0, s.host)} }

// docs/threat-model.md states this limit.
func TestKnownIssueHandshakeFloodDelaysNewClients(t *testing.T) {
	certificateSource := httptest.NewTLSServer(nil)
	certificateSource.Close()
	var delay time.Duration
	testutil.RunInBubble(t, func(t *testing.T) {
		config := &tls.Config{Certificates: certificateSource.TLS.Certificates, SessionTicketsDisabled: true}
		LimitHandshakes(config, 10)
		runHandshake := func(host byte) error {
			clientEnd, serverEnd := net.Pipe()
			defer serverEnd.Close()
			clientConfig := &tls.Config{InsecureSkipVerify: true, CurvePreferences: []tls.CurveID{tls.X25519}}
			go func() { _ = tls.Client(clientEnd, clientConfig).Handshake() }()
			return tls.Server(addressedSocket{serverEnd, host}, config).HandshakeContext(t.Context())
		}
		for host := range byte(100) {
			go func() { _ = runHandshake(2 + host) }()
		}
		synctest.Wait()
		start := time.Now()
		testutil.RequireNoError(t, runHandshake(1))
		delay = time.Since(start)
	})
	testutil.ExpectOccasionalFailure(t, "a new client cannot be distinguished from the addresses of a flood before its handshake", func() error {
		if delay > time.Second {
			return fmt.Errorf("the handshake took %s, expected at most 1s", delay)
		}
		return nil
	})
}
