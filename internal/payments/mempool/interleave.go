package mempool

import (
	"cmp"
	"slices"
)

const turnPeriod = 8

// appendInterleaved appends up to limit entries from the starts of runs. One entry in
// turnPeriod is from the next run in turn, so a few transfers can pass a busy sender's backlog.
// The rest are from the oldest round, so the others cannot starve that sender.
func appendInterleaved(entries []*entry, runs [][]*entry, limit int) []*entry {
	slices.SortFunc(runs, func(a, b []*entry) int { return cmp.Compare(a[0].sequence, b[0].sequence) })
	type position struct {
		round            uint64
		runIndex, offset int
	}
	var byAge []position
	turns, takenCounts := make([]int, len(runs)), make([]int, len(runs))
	for runIndex, run := range runs {
		turns[runIndex] = runIndex
		for offset := range min(len(run), limit) {
			byAge = append(byAge, position{run[offset].round, runIndex, offset})
		}
	}
	slices.SortFunc(byAge, func(a, b position) int {
		return cmp.Or(cmp.Compare(a.round, b.round), a.offset-b.offset, a.runIndex-b.runIndex)
	})
	for count := range min(len(byAge), limit) {
		var runIndex int
		if count%turnPeriod == 0 {
			for takenCounts[turns[0]] == len(runs[turns[0]]) {
				turns = turns[1:]
			}
			runIndex, turns = turns[0], append(turns[1:], turns[0])
		} else {
			for byAge[0].offset < takenCounts[byAge[0].runIndex] {
				byAge = byAge[1:]
			}
			runIndex = byAge[0].runIndex
		}
		entries = append(entries, runs[runIndex][takenCounts[runIndex]])
		takenCounts[runIndex]++
	}
	return entries
}
