package mempool

import (
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/payments/mempool/pooltest"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
)

func TestAdmissionReportsItsWaitsForThePoolsLock(t *testing.T) {
	pool, waitCount := newCluster(t, pooltest.NewNetwork(t, 4), 10).pools[0], 0
	submission := Submission{Transfers: []transfer.Transfer{pooltest.NewTransfer(1, 0, 1, 0)}, OnWait: func(time.Duration) { waitCount++ }}
	if pool.Admit(submission); waitCount != 0 {
		t.Fatalf("%d waits were reported without contention, expected none", waitCount)
	}
	// Nothing signals that Admit is blocked, so the lock is held longer until it was.
	for holdTime := time.Millisecond; waitCount == 0; holdTime *= 2 {
		if holdTime > time.Minute {
			t.Fatal("no wait was reported")
		}
		pool.mutex.Lock()
		time.AfterFunc(holdTime, pool.mutex.Unlock)
		pool.Admit(submission)
	}
}
