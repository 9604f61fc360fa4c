package runner

import (
	"fmt"
	"io"
	"strings"
	"text/tabwriter"

	"github.com/bulrush-network/bulrush/internal/testing/testbed/scenario"
)

// WritePlan prints the hosts that plan needs and the faults that the operator has to apply.
func WritePlan(output io.Writer, plan *scenario.Plan) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "%s: %d hosts, warm-up %v, duration %v, drain %v\n\nHOSTS\tROLE\tSITE\tNODES\n", plan.Name, len(plan.HostList), plan.WarmUp, plan.Duration, plan.Drain)
	for last := 0; last < len(plan.HostList); {
		first, share, nodeCount := last, plan.HostList[last], 0
		for ; last < len(plan.HostList) && plan.HostList[last].Role == share.Role && plan.HostList[last].Site == share.Site; last++ {
			nodeCount += len(plan.HostList[last].Nodes)
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%d\n", formatRange(first, last-1), share.Role, share.Site, nodeCount)
	}
	fmt.Fprintln(table, "\nGROUP\tNODES\tHOSTS")
	nodesByGroup := map[*scenario.Group][]int{}
	for _, node := range plan.Nodes {
		nodesByGroup[node.Group] = append(nodesByGroup[node.Group], node.Index)
	}
	for index := range plan.Groups {
		nodes := nodesByGroup[&plan.Groups[index]]
		fmt.Fprintf(table, "%s\t%s\t%s\n", plan.Groups[index].Name, formatIndexes(nodes), formatIndexes(plan.ListHosts(nodes)))
	}
	if steps := listOperatorSteps(plan); len(steps) > 0 {
		fmt.Fprintf(table, "\nThe operator applies, in seconds after the start time:\n%s\n", strings.Join(steps, "\n"))
	}
	return table.Flush()
}

func listOperatorSteps(plan *scenario.Plan) (steps []string) {
	for _, roundTrip := range plan.RoundTrips {
		if !plan.IsEmulated() {
			steps = append(steps, fmt.Sprintf("always\tround trip of %v between %s", roundTrip.Time, strings.Join(roundTrip.Between, " and ")))
		}
	}
	for _, partition := range plan.Partitions {
		var sides []string
		for _, side := range partition.Sides {
			sides = append(sides, formatIndexes(plan.ListHosts(side)))
		}
		separator := " | "
		if partition.Fault.OneWay {
			separator = " cannot send to "
		}
		if partition.IsExternal {
			steps = append(steps, formatInterval(partition.Interval)+"\tpartition of hosts "+strings.Join(sides, separator))
		}
	}
	var nodes []int
	for index, outage := range plan.Outages {
		nodes = append(nodes, outage.Node)
		if index+1 < len(plan.Outages) && plan.Outages[index+1].Interval == outage.Interval {
			continue
		}
		if outage.IsExternal {
			steps = append(steps, fmt.Sprintf("%s\t%s of hosts %s, then the same run command on each", formatInterval(outage.Interval), outage.Fault.Kind, formatIndexes(plan.ListHosts(nodes))))
		}
		nodes = nil
	}
	return steps
}

func formatInterval(interval scenario.Interval) string {
	if interval.End == scenario.Never {
		return fmt.Sprintf("from %g", interval.Start.Seconds())
	}
	return fmt.Sprintf("%g to %g", interval.Start.Seconds(), interval.End.Seconds())
}

// formatIndexes returns ascending indexes as ranges, such as "0-3,7".
func formatIndexes(indexes []int) string {
	var ranges []string
	first := 0
	for position, index := range indexes {
		if position+1 == len(indexes) || indexes[position+1] != index+1 {
			ranges, first = append(ranges, formatRange(indexes[first], index)), position+1
		}
	}
	return strings.Join(ranges, ",")
}

func formatRange(first, last int) string {
	if first == last {
		return fmt.Sprint(first)
	}
	return fmt.Sprintf("%d-%d", first, last)
}
