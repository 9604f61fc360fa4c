//go:build linux

package main

import (
	"slices"
	"testing"
	"time"
)

func TestObserverMayFailReadinessOnlyWithACause(t *testing.T) {
	const observer, healthTime = 2, 60 * time.Second
	setFilter := func(r *Record, at time.Duration, description string) {
		r.Events = append(r.Events, Event{Time: at, Node: -1, Action: "filter", Detail: description + " loss=40% reset=false", Blocked: make([]uint64, len(r.Nodes))})
	}
	for name, test := range map[string]struct {
		modifyRecord func(*Record)
		isViolation  bool
	}{
		"lasting fault": {modifyRecord: func(*Record) {}},
		"recent repair": {modifyRecord: func(r *Record) { setFilter(r, 50*time.Second, "heal") }},
		"early repair, then a stall": {modifyRecord: func(r *Record) {
			setFilter(r, 40*time.Second, "heal")
			r.Calls[55].Response.State = "no_quorum"
		}},
		"recent exit of a validator": {modifyRecord: func(r *Record) { r.Events[len(r.Events)-1] = Event{Time: 50 * time.Second, Action: "exit"} }},
		"early repair":               {func(r *Record) { setFilter(r, 40*time.Second, "heal") }, true},
		"no fault":                   {func(r *Record) { r.Events = r.Events[:len(r.Events)-1] }, true},
		"validator's key":            {func(r *Record) { r.Nodes[observer].KeyOwner = "v0" }, true},
		"recent start": {func(r *Record) {
			r.Events = append(r.Events, Event{Time: 50 * time.Second, Node: observer, Action: "start"})
		}, true},
		"confirmed read": {func(r *Record) {
			r.Calls = append(r.Calls, &Call{Node: observer, Method: "GetAccount", Start: 50 * time.Second, End: 51 * time.Second, HTTPStatus: 200, Request: Request{WaitForNewBlocks: true}})
		}, true},
	} {
		record := buildPaymentRecord()
		record.Nodes, record.Calls = append(record.Nodes, NodeSpec{Name: "observer", Threshold: 33}), nil
		setFilter(record, 20*time.Second, "lossy observer")
		addCall := func(method string, at time.Duration, httpStatus int, state string) {
			record.Calls = append(record.Calls, &Call{Node: observer, Method: method, Tag: "monitor", Start: at, End: at, HTTPStatus: httpStatus, Response: Response{State: state, Threshold: 33}})
		}
		for at := time.Duration(0); at <= healthTime; at += time.Second {
			addCall("GetStatus", at, 200, "observing")
		}
		addCall("/readyz", healthTime+time.Millisecond, 503, "")
		addCall("GetStatus", healthTime+2*time.Millisecond, 200, "observing")
		test.modifyRecord(record)
		if rules := checkRecord(record).listFailedRules(); slices.Contains(rules, "readyz") != test.isViolation {
			t.Errorf("%s: the violated rules are %v, expected isViolation %t", name, rules, test.isViolation)
		}
	}
}
