package timeline

import (
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/replica"
	"github.com/bulrush-network/bulrush/internal/testing/testbed/record"
	"github.com/bulrush-network/bulrush/internal/testing/testutil"
)

const sampleTimeline = "unix_microseconds,name,duration_microseconds,era,round,value\n5001000,fsync,800,0,0,0\n5002000,confirmed,0,3,7,12\n"

func TestReadEventsReturnsTheMilestones(t *testing.T) {
	events, err := ReadEvents(strings.NewReader(sampleTimeline), time.Unix(5, 0))
	testutil.RequireNoError(t, err)
	if expected := []Event{{replica.MilestoneConfirmed, 2 * time.Millisecond, 3, 7, 12}}; !reflect.DeepEqual(events, expected) {
		t.Errorf("the events are %v, expected %v", events, expected)
	}
	if _, err := ReadEvents(strings.NewReader(sampleTimeline+"x,final,0,0,0,0\n"), time.Time{}); err == nil || !strings.Contains(err.Error(), "line 4") {
		t.Errorf("the error is %v, expected one that names line 4", err)
	}
}

func FuzzReadEvents(f *testing.F) {
	f.Add(sampleTimeline)
	f.Fuzz(func(t *testing.T, text string) {
		if events, err := ReadEvents(strings.NewReader(text), time.Time{}); err == nil && len(events) > strings.Count(text, "\n") {
			t.Errorf("%q has %d events, expected at most one per line after the first", text, len(events))
		}
	})
}

func TestTableDividesRoundsAndTransfers(t *testing.T) {
	const ms = time.Millisecond
	// Host i has two validators, of which the later confirms i+1 ms after the broadcast at 100 ms.
	var nodes []Node
	for index := range 40 {
		at := 100*ms + time.Duration(index/2+index%2)*ms
		nodes = append(nodes, Node{index, index / 2, true, []Event{{replica.MilestoneConfirmed, at, 1, 5, 0}, {replica.MilestoneConfirmed, time.Minute, 1, 5, 0}}})
	}
	nodes = append(nodes, Node{Index: 40, Events: []Event{
		{replica.MilestoneProposed, 100 * ms, 1, 5, 0}, {replica.MilestoneConfirmed, time.Hour, 1, 5, 0},
		{replica.MilestoneProved, 150 * ms, 1, 6, 8}, {replica.MilestoneProved, 220 * ms, 1, 7, 10},
	}})
	order := []record.Block{{Commit: chain.Commit{Height: 8}, Era: 1, Round: 4}, {Commit: chain.Commit{Height: 9}, Era: 1, Round: 5, Proposer: 40}}
	transfers := []Transfer{{0, time.Hour, 8}, {10 * ms, 400 * ms, 9}}
	for range 99 {
		transfers = append(transfers, Transfer{70 * ms, 230 * ms, 9})
	}
	table, err := BuildTable(nodes, order, transfers)
	testutil.RequireNoError(t, err)
	expected := &Table{
		BlockCount: 1, LastCounts: map[int]int{18: 1, 19: 1}, Typical: Wait{30 * ms, 120 * ms, 10 * ms}, Slowest: Wait{90 * ms, 120 * ms, 180 * ms},
		Phases: []Phase{{Milestone: replica.MilestoneReceived}, {replica.MilestoneConfirmed, 10 * ms, 18 * ms, 20 * ms}, {Milestone: replica.MilestoneSpeculated}},
	}
	if !reflect.DeepEqual(table, expected) {
		t.Errorf("the table is %+v, expected %+v", table, expected)
	}
	if _, err := BuildTable(nodes[:40], order, transfers); err == nil {
		t.Error("timelines without a proposal gave a table, expected an error")
	}
}
