package node

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bulrush-network/bulrush/internal/replica"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

func requestTimeline(profiler *stageProfiler, seconds string) *httptest.ResponseRecorder {
	response := httptest.NewRecorder()
	profiler.serveTimeline(response, httptest.NewRequest(http.MethodGet, "/debug/timeline?seconds="+seconds, nil))
	return response
}

func TestTimelineHasOnlyTheEventsDuringItsRequest(t *testing.T) {
	testutil.RunInBubble(t, func(t *testing.T) {
		start := time.Now()
		profiler := newStageProfiler(func() time.Duration { return time.Since(start) })
		profiler.Mark(replica.MilestoneProposed, 1, 1, 1)
		responses := make(chan *httptest.ResponseRecorder)
		go func() { responses <- requestTimeline(profiler, "2") }()
		time.Sleep(time.Second)
		if code := requestTimeline(profiler, "1").Code; code != http.StatusConflict {
			t.Errorf("a second request has the status %d, expected 409", code)
		}
		begin := profiler.Begin()
		profiler.End(replica.StageDecode, begin)
		time.Sleep(time.Millisecond)
		profiler.End(replica.StageSync, begin)
		profiler.Mark(replica.MilestoneConfirmed, 2, 3, 4)
		expected := fmt.Sprintf("unix_microseconds,name,duration_microseconds,era,round,value\n%d,fsync,1000,0,0,0\n%d,confirmed,0,2,3,4\n",
			start.UnixMicro()+1_000_000, start.UnixMicro()+1_001_000)
		if body := (<-responses).Body.String(); body != expected {
			t.Errorf("the timeline is %q, expected %q", body, expected)
		}
		if profiler.Mark(replica.MilestoneProposed, 5, 5, 5); len(profiler.timeline.events) != 0 {
			t.Errorf("%d events are held without a request, expected 0", len(profiler.timeline.events))
		}

		go func() { responses <- requestTimeline(profiler, "1") }()
		synctest.Wait()
		for range maxTimelineEvents + 1 {
			profiler.Mark(replica.MilestoneFinal, 0, 0, 0)
		}
		if code := (<-responses).Code; code != http.StatusInsufficientStorage {
			t.Errorf("an incomplete timeline has the status %d, expected 507", code)
		}
		for _, seconds := range []string{"", "0", "121", "1.5"} {
			if code := requestTimeline(profiler, seconds).Code; code != http.StatusBadRequest {
				t.Errorf("seconds=%s has the status %d, expected 400", seconds, code)
			}
		}
	})
}
