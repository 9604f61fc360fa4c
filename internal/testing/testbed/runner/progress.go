package runner

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/bulrush-network/bulrush/internal/testing/testbed/record"
)

const (
	progressInterval = 5 * time.Second
	// readyTimeout, plus readyTimePerAccount for each account, limits the start-up of a run on one machine.
	readyTimeout        = 3 * time.Minute
	readyTimePerAccount = 3 * time.Microsecond
	readyInterval       = 100 * time.Millisecond
)

func (h *host) printProgress(format string, arguments ...any) {
	prefix := "   setup"
	if h.startTime.Load() != nil {
		prefix = fmt.Sprintf("%7.1fs", h.getOffset().Seconds())
	}
	h.progressLock.Lock()
	defer h.progressLock.Unlock()
	fmt.Fprintf(h.options.Progress, "%s  %s\n", prefix, strings.TrimSpace(fmt.Sprintf(format, arguments...)))
}

// waitUntilReady returns once every node has accepted transfers. It fails as soon as one has exited.
func (h *host) waitUntilReady(ctx context.Context) error {
	launchTime := time.Now()
	for readyCount := 0; readyCount < len(h.nodes); {
		for _, node := range h.nodes {
			if current := node.current.Load(); !current.isRunning() {
				return fmt.Errorf("%s exited during start-up (%s)", node.Name, current.command.ProcessState)
			}
		}
		_, err := h.nodes[readyCount].fetchDiagnostic(ctx, "/readyz", 0)
		switch {
		case err == nil:
			readyCount++
		case ctx.Err() != nil || time.Since(launchTime) > readyTimeout+time.Duration(h.plan.Accounts.Count)*readyTimePerAccount:
			return fmt.Errorf("%s is not ready after %v: %w", h.nodes[readyCount].Name, time.Since(launchTime).Round(time.Second), err)
		default:
			time.Sleep(readyInterval)
		}
	}
	h.printProgress("all nodes are ready after %v", time.Since(launchTime).Round(readyInterval))
	return nil
}

// reportProgress prints what was recorded about this host's nodes in each interval.
func (h *host) reportProgress(ctx context.Context) {
	var statusCount, usageCount int
	lastUsageByNode := map[int]record.Usage{}
	for len(h.nodes) > 0 && h.waitUntil(ctx, h.getOffset()+progressInterval) {
		var line string
		h.recorder.Update(func(recorded *record.Host) {
			line = summarizeStatuses(recorded.Statuses[statusCount:]) + summarizeUsage(recorded.Usage[usageCount:], lastUsageByNode)
			statusCount, usageCount = len(recorded.Statuses), len(recorded.Usage)
		})
		h.printProgress("%s", line)
	}
}

func summarizeStatuses(statuses []record.Status) string {
	latestByNode := map[int]record.Status{}
	for _, status := range statuses {
		latestByNode[status.Node] = status
	}
	var highest record.Status
	countByState := map[string]int{}
	for _, status := range latestByNode {
		countByState[status.State]++
		if status.Height >= highest.Height {
			highest = status
		}
	}
	return fmt.Sprintf("height %d, era %d, round %d, states %s", highest.Height, highest.Era, highest.Round, strings.TrimPrefix(fmt.Sprint(countByState), "map"))
}

// summarizeUsage updates lastUsageByNode, from which it measures the CPU time.
func summarizeUsage(samples []record.Usage, lastUsageByNode map[int]record.Usage) string {
	var cpuTime, elapsed time.Duration
	var peakRSS uint64
	for _, usage := range samples {
		if last, found := lastUsageByNode[usage.Node]; found && usage.CPUTime >= last.CPUTime {
			cpuTime, elapsed = cpuTime+usage.CPUTime-last.CPUTime, elapsed+usage.At-last.At
		}
		lastUsageByNode[usage.Node], peakRSS = usage, max(peakRSS, usage.RSSBytes)
	}
	if elapsed == 0 {
		return ""
	}
	return fmt.Sprintf(", mean CPU %.0f%% of a core per node, peak RSS %d MiB", 100*cpuTime.Seconds()/elapsed.Seconds(), peakRSS>>20)
}
