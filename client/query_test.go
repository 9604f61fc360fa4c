package client

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

func TestSlowQueryCallsOneNodePerHedge(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var urls []string
		for index := range 50 {
			urls = append(urls, fmt.Sprintf("http://127.0.0.1:%d", 1+index))
		}
		nodes, err := newNodeSet(urls, nil)
		testutil.RequireNoError(t, err)
		inspector := &Inspector{nodes: nodes, lifetime: t.Context()}
		// The response exists after the fifth hedge, at 15.5 s, and before the sixth.
		readyAt := time.Now().Add(20 * time.Second)
		var callCount atomic.Int64
		_, err = runRead(t.Context(), inspector, func(ctx context.Context, _ *node) (struct{}, error) {
			callCount.Add(1)
			return struct{}{}, waitForDuration(ctx, time.Until(readyAt))
		})
		if err != nil || callCount.Load() != 6 {
			t.Errorf("the query made %d calls and returned %v, expected 6 and no error", callCount.Load(), err)
		}
	})
}
