package runner

import (
	"context"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/testing/testbed/record"
	"github.com/bulrush-network/bulrush/internal/testing/testbed/scenario"
	"github.com/bulrush-network/bulrush/internal/testing/testbed/timeline"
)

const (
	maxTimelineDuration = 25 * time.Second
	timelineInfix       = "timeline-"
)

// saveTimelines saves what the node does from each of the requested offsets, at most until the load ends.
func (s *supervisor) saveTimelines(ctx context.Context) {
	for _, offset := range s.host.options.TimelineOffsets {
		duration := max(time.Second, min(maxTimelineDuration, s.host.plan.Duration-offset))
		path := fmt.Sprintf("/debug/timeline?seconds=%d", duration/time.Second)
		s.saveDiagnostic(ctx, offset, path, fmt.Sprintf("%s%d.csv", timelineInfix, offset/time.Second), duration)
	}
}

// WriteTimeline writes the table of the timelines and records in or below directory.
func WriteTimeline(directory, cacheDirectory string, output io.Writer) error {
	run, hosts, err := loadRun([]string{directory}, cacheDirectory)
	if err != nil {
		return err
	}
	var order []record.Block
	var transfers []timeline.Transfer
	for _, host := range hosts {
		order, run.Start = append(order, host.Order...), host.Start
		for _, submission := range host.Submissions {
			if submission.Result == record.ResultFinal {
				sentAt := run.Workload.GetTime(int(submission.Index))
				transfers = append(transfers, timeline.Transfer{SentAt: sentAt, FinalAt: sentAt + submission.GetLatency(), Height: chain.Height(submission.Height)})
			}
		}
	}
	nodes, err := readTimelines(directory, run)
	if err != nil {
		return err
	}
	table, err := timeline.BuildTable(nodes, order, transfers)
	if err != nil {
		return err
	}
	return table.WriteText(output)
}

func readTimelines(directory string, run *record.Run) (nodes []timeline.Node, err error) {
	err = filepath.WalkDir(directory, func(path string, _ fs.DirEntry, err error) error {
		name, _, isTimeline := strings.Cut(filepath.Base(path), "."+timelineInfix)
		index := slices.IndexFunc(run.Plan.ListValidators(), func(node scenario.Node) bool { return node.Name == name })
		if err != nil || !isTimeline || index < 0 {
			return err
		}
		file, err := os.Open(path)
		if err != nil {
			return err
		}
		defer file.Close()
		events, err := timeline.ReadEvents(file, run.Start)
		if err != nil {
			return fmt.Errorf("read %s: %w", path, err)
		}
		node := run.Plan.Nodes[index]
		isFaulty := node.Group.IsHostile() || slices.ContainsFunc(run.Plan.Faults, func(fault scenario.Fault) bool { return fault.Group == node.Group.Name })
		nodes = append(nodes, timeline.Node{Index: index, Host: node.Host, IsCounted: !isFaulty, Events: events})
		return nil
	})
	return nodes, err
}
