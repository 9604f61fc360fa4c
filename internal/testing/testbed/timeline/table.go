package timeline

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"text/tabwriter"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/replica"
	"github.com/bulrush-network/bulrush/internal/testing/testbed/record"
)

// listedHostCount is the number of machines that the table lists as most often among the last.
const listedHostCount = 5

// phases are the milestones that every validator reaches in a round.
var phases = []replica.Milestone{replica.MilestoneReceived, replica.MilestoneConfirmed, replica.MilestoneSpeculated}

// Node is the timeline of one node.
type Node struct {
	Index, Host int
	// IsCounted is false for a hostile or faulty node, of which only the proposals and proofs count.
	IsCounted bool
	Events    []Event
}

// Transfer is a final transfer, with the times of its scheduled send and of its checked result.
type Transfer struct {
	SentAt, FinalAt time.Duration
	Height          chain.Height
}

// Phase has medians over the rounds. Each is the time from the start of the
// broadcast until all counted validators of a share of the machines had reached Milestone.
type Phase struct {
	Milestone          replica.Milestone
	Half, Ninety, Last time.Duration
}

// Wait divides a transfer's latency.
type Wait struct{ UntilProposal, UntilProof, UntilResult time.Duration }

func (w Wait) getTotal() time.Duration { return w.UntilProposal + w.UntilProof + w.UntilResult }

// Table covers the blocks whose proposals are in the timelines.
type Table struct {
	BlockCount int
	Phases     []Phase
	// LastCounts has, for each host, the number of rounds in which it was among the last tenth to confirm.
	LastCounts map[int]int
	// Typical is the mean of the middle tenth of the transfers, and Slowest that of the slowest 1%.
	Typical, Slowest Wait
}

type proposalID struct {
	roundID
	proposer int
}

type phaseID struct {
	roundID
	milestone replica.Milestone
}

// index holds the events of all nodes by round and height.
type index struct {
	proposalTimes map[proposalID]time.Duration
	// hostTimes has the time of each host's last validator.
	hostTimes map[phaseID]map[int]time.Duration
	proofs    []Event
}

func buildIndex(nodes []Node) *index {
	built := &index{proposalTimes: map[proposalID]time.Duration{}, hostTimes: map[phaseID]map[int]time.Duration{}}
	for _, node := range nodes {
		isSeen := map[phaseID]bool{}
		for _, event := range node.Events {
			switch id := (phaseID{roundID{event.Era, event.Round}, event.Milestone}); {
			case event.Milestone == replica.MilestoneProved:
				built.proofs = append(built.proofs, event)
			case isSeen[id]:
			case event.Milestone == replica.MilestoneProposed:
				isSeen[id], built.proposalTimes[proposalID{id.roundID, node.Index}] = true, event.At
			case node.IsCounted:
				if isSeen[id] = true; built.hostTimes[id] == nil {
					built.hostTimes[id] = map[int]time.Duration{}
				}
				built.hostTimes[id][node.Host] = max(built.hostTimes[id][node.Host], event.At)
			}
		}
	}
	slices.SortFunc(built.proofs, func(a, b Event) int { return cmp.Compare(a.At, b.At) })
	return built
}

// BuildTable combines the timelines of nodes with the order and the transfers of their run.
func BuildTable(nodes []Node, order []record.Block, transfers []Transfer) (*Table, error) {
	events, table := buildIndex(nodes), &Table{LastCounts: map[int]int{}}
	samples := make([][3][]time.Duration, len(phases))
	proposalTimes, proofTimes := map[chain.Height]time.Duration{}, map[chain.Height]time.Duration{}
	for _, block := range order {
		round, height := roundID{block.Era, block.Round}, block.Commit.Height
		proposedAt, isProposed := events.proposalTimes[proposalID{round, int(block.Proposer)}]
		proofIndex := slices.IndexFunc(events.proofs, func(proof Event) bool { return proof.Value >= int64(height) })
		if !isProposed || proofIndex < 0 {
			continue
		}
		table.BlockCount++
		proposalTimes[height], proofTimes[height] = proposedAt, events.proofs[proofIndex].At
		for phaseIndex, milestone := range phases {
			hostTimes := events.hostTimes[phaseID{round, milestone}]
			hosts := slices.SortedFunc(maps.Keys(hostTimes), func(a, b int) int { return cmp.Or(cmp.Compare(hostTimes[a], hostTimes[b]), a-b) })
			if len(hosts) == 0 {
				continue
			}
			for column, percent := range [...]int{50, 90, 100} {
				samples[phaseIndex][column] = append(samples[phaseIndex][column], hostTimes[hosts[getRank(len(hosts), percent)]]-proposedAt)
			}
			if milestone == replica.MilestoneConfirmed {
				for _, host := range hosts[getRank(len(hosts), 90)+1:] {
					table.LastCounts[host]++
				}
			}
		}
	}
	if table.BlockCount == 0 {
		return nil, errors.New("the timelines have no proposal with its proof; run the scenario with --timeline")
	}
	for phaseIndex, columns := range samples {
		table.Phases = append(table.Phases, Phase{phases[phaseIndex], findMedian(columns[0]), findMedian(columns[1]), findMedian(columns[2])})
	}
	var waits []Wait
	for _, transfer := range transfers {
		if proposedAt, found := proposalTimes[transfer.Height]; found {
			provedAt := proofTimes[transfer.Height]
			waits = append(waits, Wait{proposedAt - transfer.SentAt, provedAt - proposedAt, transfer.FinalAt - provedAt})
		}
	}
	slices.SortFunc(waits, func(a, b Wait) int { return cmp.Compare(a.getTotal(), b.getTotal()) })
	table.Typical, table.Slowest = averageWaits(waits[len(waits)*45/100:(len(waits)*55+99)/100]), averageWaits(waits[len(waits)*99/100:])
	return table, nil
}

// getRank returns the index of the nearest-rank percentile among count sorted values.
func getRank(count, percent int) int { return (count*percent+99)/100 - 1 }

func findMedian(values []time.Duration) time.Duration {
	if len(values) == 0 {
		return 0
	}
	slices.Sort(values)
	return values[getRank(len(values), 50)]
}

func averageWaits(waits []Wait) (sum Wait) {
	for _, wait := range waits {
		sum = Wait{sum.UntilProposal + wait.UntilProposal, sum.UntilProof + wait.UntilProof, sum.UntilResult + wait.UntilResult}
	}
	count := time.Duration(max(1, len(waits)))
	return Wait{sum.UntilProposal / count, sum.UntilProof / count, sum.UntilResult / count}
}

// WriteText writes the table in milliseconds.
func (t *Table) WriteText(output io.Writer) error {
	rows := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintf(rows, "ms after the broadcast, median of %d blocks\thalf of the machines\t90%%\tthe last\n", t.BlockCount)
	for _, phase := range t.Phases {
		fmt.Fprintf(rows, "%s\t%d\t%d\t%d\n", phase.Milestone, phase.Half.Milliseconds(), phase.Ninety.Milliseconds(), phase.Last.Milliseconds())
	}
	fmt.Fprint(rows, "\ntransfer, ms\tuntil its proposal\tthen its first proof\tthen its result\n")
	for rowIndex, wait := range [...]Wait{t.Typical, t.Slowest} {
		fmt.Fprintf(rows, "%s\t%d\t%d\t%d\n", [...]string{"typical", "slowest 1%"}[rowIndex],
			wait.UntilProposal.Milliseconds(), wait.UntilProof.Milliseconds(), wait.UntilResult.Milliseconds())
	}
	hosts := slices.SortedFunc(maps.Keys(t.LastCounts), func(a, b int) int { return cmp.Or(t.LastCounts[b]-t.LastCounts[a], a-b) })
	for _, host := range hosts[:min(len(hosts), listedHostCount)] {
		fmt.Fprintf(rows, "host %d was among the last tenth to confirm in %d%% of the rounds\n", host, 100*t.LastCounts[host]/t.BlockCount)
	}
	return rows.Flush()
}
