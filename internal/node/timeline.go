package node

import (
	"bufio"
	"fmt"
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
)

const (
	maxTimelineSeconds = 120
	// maxTimelineEvents bounds the memory of a timeline to about 15 MB.
	maxTimelineEvents = 1 << 18
	// A timeline omits the stages that take less than minTimelineStage.
	minTimelineStage = 100 * time.Microsecond
)

// timelineEvent is a stage, or a milestone if duration is 0.
type timelineEvent struct {
	name            string
	begin, duration time.Duration
	era             chain.Era
	round           chain.Round
	value           int
}

// timelineRecorder keeps the loop's events while a request for them lasts.
type timelineRecorder struct {
	isRecording atomic.Bool
	lock        sync.Mutex
	events      []timelineEvent
}

func (t *timelineRecorder) addEvent(event timelineEvent) {
	if !t.isRecording.Load() {
		return
	}
	t.lock.Lock()
	defer t.lock.Unlock()
	if t.isRecording.Load() && len(t.events) < maxTimelineEvents {
		t.events = append(t.events, event)
	}
}

func (t *timelineRecorder) stopRecording() (events []timelineEvent) {
	t.lock.Lock()
	defer t.lock.Unlock()
	events, t.events = t.events, nil
	t.isRecording.Store(false)
	return events
}

// serveTimeline records for the query's seconds, and responds with one CSV row per event.
func (p *stageProfiler) serveTimeline(writer http.ResponseWriter, request *http.Request) {
	seconds, err := strconv.Atoi(request.FormValue("seconds"))
	if err != nil || seconds < 1 || seconds > maxTimelineSeconds {
		http.Error(writer, fmt.Sprintf("seconds must be an integer from 1 to %d", maxTimelineSeconds), http.StatusBadRequest)
		return
	}
	if !p.timeline.isRecording.CompareAndSwap(false, true) {
		http.Error(writer, "another timeline is being recorded", http.StatusConflict)
		return
	}
	duration, origin := time.Duration(seconds)*time.Second, time.Now().Add(-p.getTime())
	// The call fails only for a writer without deadlines.
	_ = http.NewResponseController(writer).SetWriteDeadline(time.Now().Add(duration + metricsTimeout))
	select {
	case <-time.After(duration):
	case <-request.Context().Done():
	}
	events := p.timeline.stopRecording()
	if len(events) == maxTimelineEvents {
		http.Error(writer, fmt.Sprintf("the timeline has reached %d events; request fewer seconds", maxTimelineEvents), http.StatusInsufficientStorage)
		return
	}
	writer.Header().Set("Content-Type", "text/csv")
	rows := bufio.NewWriter(writer)
	fmt.Fprintln(rows, "unix_microseconds,name,duration_microseconds,era,round,value")
	for _, event := range events {
		fmt.Fprintf(rows, "%d,%s,%d,%d,%d,%d\n", origin.Add(event.begin).UnixMicro(), event.name, event.duration.Microseconds(), event.era, event.round, event.value)
	}
	_ = rows.Flush() // It fails only if the client has left.
}
