// Package timeline shows where the time of a run goes, from the nodes' timelines and the clients' records.
package timeline

import (
	"encoding/csv"
	"fmt"
	"io"
	"strconv"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/replica"
)

const columnCount = 6

// roundID names a round of an era.
type roundID struct {
	era   chain.Era
	round chain.Round
}

// Event is a milestone that a node has reached, at an offset from the start of the run.
type Event struct {
	Milestone replica.Milestone
	At        time.Duration
	Era       chain.Era
	Round     chain.Round
	Value     int64
}

// ReadEvents returns the milestones of a response to /debug/timeline, and omits its stages.
func ReadEvents(input io.Reader, start time.Time) ([]Event, error) {
	reader := csv.NewReader(input)
	reader.FieldsPerRecord = columnCount
	rows, err := reader.ReadAll()
	if err != nil || len(rows) == 0 {
		return nil, err
	}
	var events []Event
	for rowIndex, row := range rows[1:] {
		var numbers [columnCount]int64
		for _, column := range []int{0, 2, 3, 4, 5} {
			if numbers[column], err = strconv.ParseInt(row[column], 10, 64); err != nil {
				return nil, fmt.Errorf("line %d: %w", rowIndex+2, err)
			}
		}
		if numbers[2] == 0 {
			events = append(events, Event{
				replica.Milestone(row[1]), time.UnixMicro(numbers[0]).Sub(start), chain.Era(numbers[3]), chain.Round(numbers[4]), numbers[5],
			})
		}
	}
	return events, nil
}
