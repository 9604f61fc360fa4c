package checker

import (
	"cmp"
	"slices"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/testing/testbed/record"
	"github.com/bulrush-network/bulrush/internal/testing/testbed/scenario"
)

// checkReads requires that no response of node is behind one that it gave before the request, through any call
// and at the same or a higher threshold. Only a response that is marked as stale may be, after a loss of data.
func (c *checker) checkReads(node *nodeRecord) {
	reads, start := slices.Clone(node.reads), -scenario.Never
	for _, status := range node.statuses {
		// The state does not say whether a node has regained a threshold above the network's.
		isStale := !record.IsServingState(status.State) || node.Group.Threshold > chain.NetworkThreshold
		reads = append(reads, record.Read{Start: start, At: status.At, Call: "GetStatus", Threshold: node.Group.Threshold, Height: status.Height, IsStale: isStale})
		// Each poll starts after the previous response.
		start = status.At + 1
	}
	responses := slices.SortedStableFunc(slices.Values(reads), func(first, second record.Read) int { return cmp.Compare(first.At, second.At) })
	slices.SortStableFunc(reads, func(first, second record.Read) int { return cmp.Compare(first.Start, second.Start) })
	// highest and latest have the responses by threshold. latest is the bound of a stale response after a loss of data.
	highest, latest := map[chain.Percent]record.Read{}, map[chain.Percent]record.Read{}
	for _, read := range reads {
		for ; len(responses) != 0 && responses[0].At < read.Start; responses = responses[1:] {
			response := responses[0]
			if latest[response.Threshold] = response; response.Height >= highest[response.Threshold].Height {
				highest[response.Threshold] = response
			}
		}
		for threshold := read.Threshold; threshold <= chain.MaxThreshold; threshold++ {
			if !c.checkReadOrder(node, highest[threshold], read) || !c.checkReadOrder(node, latest[threshold], read) {
				break
			}
		}
	}
	for _, denial := range node.denials {
		if !c.hasLostData(node, denial.ServedAt, denial.At) {
			c.addViolation("P3", "transfer_retracted", "%s served a final transfer at %v, but at %v %s", node.Name, denial.ServedAt, denial.At, denial.Detail)
		}
	}
}

func (c *checker) checkReadOrder(node *nodeRecord, earlier, later record.Read) (isValid bool) {
	if later.Height >= earlier.Height || (later.IsStale && c.hasLostData(node, earlier.Start, later.At)) {
		return true
	}
	c.addViolation("P3", "height_retracted", "%s reported height %d (%s, %d%%) at %v and height %d (%s, %d%%) at %v", node.Name,
		earlier.Height, earlier.Call, earlier.Threshold, earlier.At, later.Height, later.Call, later.Threshold, later.At)
	return false
}

// hasLostData reports whether node may have lost its data between from and to. The runner can be behind its schedule.
func (c *checker) hasLostData(node *nodeRecord, from, to time.Duration) bool {
	return slices.ContainsFunc(c.Plan.ListOutages(node.Index), func(outage scenario.Outage) bool {
		if !record.LosesData(outage) || outage.Start > to {
			return false
		}
		index := slices.IndexFunc(node.events, func(event record.Event) bool {
			return event.Kind == record.EventFaultEnd && event.Fault == outage.Fault.Kind && event.At >= outage.Start
		})
		return outage.End > from || (index >= 0 && node.events[index].At > from)
	})
}
