package client

import (
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/types"
)

func TestFastLocalClockNeverAdvancesAScheduledPayment(t *testing.T) {
	const window = time.Minute
	certified := time.Unix(1_800_000_000, 0)
	reading := clockReading{certified: types.NewTimestamp(certified), estimated: certified.Add(13 * time.Second), readAt: time.Now()}
	payment := Payment{ScheduledAt: certified.Add(12 * time.Second)}
	if start := time.Unix(int64(payment.computeExpiry(reading, window)), 0).Add(-window); start.Before(payment.ScheduledAt) {
		t.Errorf("the window starts at %s, before the scheduled time %s", start, payment.ScheduledAt)
	}
}
