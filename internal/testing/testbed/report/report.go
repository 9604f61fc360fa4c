// Package report defines the result of a run and writes it as JSON, HTML and text.
package report

import (
	"encoding/json"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"github.com/bulrush-network/bulrush/internal/storage/fileio"
	"github.com/bulrush-network/bulrush/internal/traffic"
)

// Report is the content of report.json. Counts and latencies exclude the warm-up; violations include it.
type Report struct {
	Scenario        string  `json:"scenario"`
	Seed            uint64  `json:"seed"`
	ValidatorCount  int     `json:"validators"`
	HostileCount    int     `json:"hostile_validators"`
	HostCount       int     `json:"hosts"`
	DurationSeconds float64 `json:"duration_s"`

	// Violations is empty if the run is valid and every promise held.
	Violations []Violation `json:"violations"`
	Load
	// AttemptedPercent is the share of the schedule that clients signed and sent in time.
	AttemptedPercent float64 `json:"attempted_percent"`
	// SendLag runs from the scheduled time to the first attempt. It is part of the latency.
	SendLag Distribution `json:"send_lag_ms"`
	// Results counts all submissions by "kind/result", and ClientCounters the resends and reasons.
	Results        map[string]int `json:"results"`
	ClientCounters map[string]int `json:"client_counters"`

	BlockCount   int `json:"blocks"`
	OrderedCount int `json:"ordered_transfers"`
	// CheckedAccountCount counts the balances from nodes that were compared with the checker's ledger.
	CheckedAccountCount int `json:"checked_accounts"`

	// The peaks cover the honest validators. PeakRSSMiB excludes PeakMappedMiB.
	PeakRSSMiB    float64 `json:"peak_rss_mib"`
	PeakMappedMiB float64 `json:"peak_mapped_mib"`
	PeakDiskMiB   float64 `json:"peak_disk_mib"`

	ForksSent              uint64 `json:"forks_sent"`
	AttackerDeliveredBytes uint64 `json:"attacker_delivered_bytes"`
	// MaxStoredForks is the most forks of one validator that one honest node stored.
	MaxStoredForks   int `json:"max_stored_forks"`
	EquivocatorCount int `json:"equivocators"`

	// CatchUpMillis is the longest time from a node's return until it had caught up, or 0 if none returned.
	CatchUpMillis Millis `json:"catch_up_ms"`
	// VotingMillis is the longest time from a validator's return until it had caught up and voted.
	VotingMillis Millis `json:"voting_again_ms"`
	// NotVotingMillis is the highest Node.NotVotingMillis of an honest validator.
	NotVotingMillis Millis `json:"not_voting_ms"`
	// RoundsToResume, ResumeMillis and FirstResultMillis are the maxima over Recoveries.
	RoundsToResume    int        `json:"rounds_to_resume"`
	ResumeMillis      Millis     `json:"resume_ms"`
	FirstResultMillis Millis     `json:"first_result_ms"`
	Recoveries        []Recovery `json:"recoveries"`

	// Throughputs has the rate of final results in each 10 s, the drain included.
	Throughputs []float64 `json:"final_per_second_by_10_s"`
	Backlogs    []Backlog `json:"backlogs"`

	Windows []Window `json:"windows"`
	// Counters has the mean of each of the honest validators' totals at the end of the run.
	Counters  map[string]float64 `json:"counters"`
	Faults    []FaultPeriod      `json:"faults"`
	Attackers []Attacker         `json:"attackers"`
	Nodes     []Node             `json:"nodes"`
	Series    []Point            `json:"series"`
}

// Violation is a broken promise or limit, with the first occurrences of one kind.
type Violation struct {
	// Promise is P1 to P11, "limit", "recovery", "crash" or "invalid_run".
	Promise  string   `json:"promise"`
	Rule     string   `json:"rule"`
	Count    int      `json:"count"`
	Examples []string `json:"examples"`
}

// Load describes the transfers that were scheduled in a period, and the honest validators during it.
type Load struct {
	// Offered counts the valid transfers, and Final those that a node reported final.
	Offered int `json:"offered"`
	Final   int `json:"final"`
	// Abandoned counts those that a client gave up after a refusal. Latency excludes them.
	Abandoned int          `json:"abandoned"`
	Latency   Distribution `json:"latency_ms"`
	// RefusalLatency is the time until a client abandoned a transfer.
	RefusalLatency Distribution `json:"refusal_latency_ms"`
	// Throughput is the rate of final results that arrived in the period.
	Throughput float64 `json:"final_per_second"`
	// LongestGap is the longest time in which no reader received a new block at the network's threshold.
	LongestGap Millis  `json:"longest_gap_ms"`
	BlockRate  float64 `json:"blocks_per_second"`
	// Mean and Max are taken over the honest validators.
	Mean Resources `json:"validator_mean"`
	Max  Resources `json:"validator_max"`
}

// Resources is the usage of a validator in a period.
type Resources struct {
	CPUCores     float64 `json:"cpu_cores"`
	RSSMiB       float64 `json:"rss_mib"`
	DiskMiB      float64 `json:"disk_mib"`
	SentMbit     float64 `json:"sent_mbit_per_second"`
	ReceivedMbit float64 `json:"received_mbit_per_second"`
	MajorFaults  float64 `json:"major_faults_per_second"`
	DiskReadMiB  float64 `json:"disk_read_mib_per_second"`
}

// Window is a reporting window of the scenario.
type Window struct {
	Name        string  `json:"name"`
	FromSeconds float64 `json:"from_s"`
	ToSeconds   float64 `json:"to_s"`
	Load
}

// Point is one interval of the time series.
type Point struct {
	Seconds     float64      `json:"t_s"`
	OfferedRate float64      `json:"offered_per_second"`
	Throughput  float64      `json:"final_per_second"`
	Latency     Distribution `json:"latency_ms"`
	Mean        Resources    `json:"validator_mean"`
	Max         Resources    `json:"validator_max"`
}

// Node is one node's usage during the measurement.
type Node struct {
	Name   string `json:"name"`
	Host   int    `json:"host"`
	Height uint64 `json:"height"`
	// NotVotingMillis is the time in which a validator ran and reported another state than voting.
	NotVotingMillis Millis `json:"not_voting_ms"`
	Resources
}

// Attacker is what one hostile validator did.
type Attacker struct {
	Name           string            `json:"name"`
	ForksScheduled uint64            `json:"forks_scheduled"`
	ForksSigned    uint64            `json:"forks_signed"`
	ForksSent      uint64            `json:"forks_sent"`
	DeliveredBytes uint64            `json:"delivered_bytes"`
	Counters       map[string]uint64 `json:"counters,omitempty"`
}

// FaultPeriod is a period in which a scheduled fault or attack was in effect.
type FaultPeriod struct {
	Label       string  `json:"label"`
	FromSeconds float64 `json:"from_s"`
	ToSeconds   float64 `json:"to_s"`
}

// Recovery describes the return of a quorum, or a cut that leaves one. Rounds counts until the next
// final block, and Millis until a client has the result of a transfer that was scheduled after the event.
type Recovery struct {
	Cause     string  `json:"cause"`
	AtSeconds float64 `json:"at_s"`
	Rounds    int     `json:"rounds"`
	Millis    Millis  `json:"ms"`
	// FirstResultMillis also counts older transfers in new blocks, which a backlog serves first. It is 0 for a cut.
	FirstResultMillis Millis `json:"first_result_ms"`
}

// Backlog is an overload or an outage, from its start until clients no longer hold overdue transfers.
type Backlog struct {
	FromSeconds float64 `json:"from_s"`
	ToSeconds   float64 `json:"to_s"`
	// Capacity is the rate of final results in the first 15 s, or in the last 15 s before a loss of the quorum.
	Capacity float64 `json:"capacity_per_second"`
	// Throughputs has that rate for each later 10 s in which a quorum voted.
	Throughputs []float64 `json:"final_per_second_by_10_s"`
	// P99Before and P99After are set for the last backlog, if the run has the same load before and after it.
	P99Before Millis `json:"p99_before_ms"`
	P99After  Millis `json:"p99_after_ms"`
}

// Millis is the unit of every duration in a report.
type Millis = traffic.Millis

// Distribution summarizes durations.
type Distribution = traffic.Distribution

// Infinite is the duration of something that never finished.
const Infinite = traffic.Infinite

// ToMillis rounds duration down to milliseconds.
func ToMillis(duration time.Duration) Millis { return Millis(duration.Milliseconds()) }

// Save writes report.json and report.html to directory.
func (r *Report) Save(directory string) error {
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return err
	}
	if err := fileio.WriteJSON(filepath.Join(directory, "report.json"), r); err != nil {
		return err
	}
	return fileio.WriteAtomically(filepath.Join(directory, "report.html"), r.WriteHTML)
}

// WriteSummary writes the main figures and the violations as text.
func (r *Report) WriteSummary(output io.Writer) {
	fmt.Fprintf(output, "%s: %d validators (%d hostile), %.0f s, seed %d\n", r.Scenario, r.ValidatorCount, r.HostileCount, r.DurationSeconds, r.Seed)
	r.writeLoad(output, "total")
	for _, window := range r.Windows {
		window.writeLoad(output, window.Name)
	}
	fmt.Fprintf(output, "final per second, in each 10 s: %.0f\n", r.Throughputs)
	for _, backlog := range r.Backlogs {
		fmt.Fprintf(output, "backlog from %.0f to %.0f s: capacity %.0f/s, then %.0f", backlog.FromSeconds, backlog.ToSeconds, backlog.Capacity, backlog.Throughputs)
		if backlog.P99After > 0 {
			fmt.Fprintf(output, ", p99 before %v and after %v", backlog.P99Before, backlog.P99After)
		}
		fmt.Fprintln(output)
	}
	fmt.Fprintf(output, "clients: attempted %.1f%% of the schedule, send lag p99 %v", r.AttemptedPercent, r.SendLag.P99)
	if len(r.ClientCounters) > 0 {
		counters, _ := json.Marshal(r.ClientCounters) // A map of strings to integers always encodes.
		fmt.Fprintf(output, ", %s", counters)
	}
	fmt.Fprintf(output, "\npeaks: memory %.0f MiB (and %.0f MiB mapped), disk %.0f MiB\n", r.PeakRSSMiB, r.PeakMappedMiB, r.PeakDiskMiB)
	if r.HostileCount > 0 {
		fmt.Fprintf(output, "attackers: %d forks sent, %d MiB delivered, %d exposed, at most %d forks of one stored\n",
			r.ForksSent, r.AttackerDeliveredBytes>>20, r.EquivocatorCount, r.MaxStoredForks)
	}
	if r.CatchUpMillis > 0 {
		fmt.Fprintf(output, "returning nodes: caught up in %v, voting in %v\n", r.CatchUpMillis, r.VotingMillis)
	}
	if r.NotVotingMillis > 0 {
		fmt.Fprintf(output, "most time that a running validator did not vote: %v\n", r.NotVotingMillis)
	}
	if len(r.Recoveries) > 0 {
		fmt.Fprintf(output, "%d resumptions: final again within %d rounds, first result within %v, of a later transfer within %v\n",
			len(r.Recoveries), r.RoundsToResume, r.FirstResultMillis, r.ResumeMillis)
	}
	fmt.Fprintf(output, "checked %d blocks, %d transfers and %d balances: %d violations\n", r.BlockCount, r.OrderedCount, r.CheckedAccountCount, len(r.Violations))
	for _, violation := range r.Violations {
		fmt.Fprintf(output, "  %s %s (%d times)\n", violation.Promise, violation.Rule, violation.Count)
		for _, example := range violation.Examples {
			fmt.Fprintf(output, "      %s\n", example)
		}
	}
}

func (l *Load) writeLoad(output io.Writer, name string) {
	fmt.Fprintf(output, "%s: %d of %d final, %.0f/s, p50 %v, p99 %v, max %v, longest gap %v, %.1f blocks/s\n",
		name, l.Final, l.Offered, l.Throughput, l.Latency.P50, l.Latency.P99, l.Latency.Max, l.LongestGap, l.BlockRate)
	if l.Abandoned > 0 {
		fmt.Fprintf(output, "    %d abandoned, refused in p50 %v, p99 %v\n", l.Abandoned, l.RefusalLatency.P50, l.RefusalLatency.P99)
	}
	fmt.Fprintf(output, "    mean per validator: %.3f cores, %.0f MiB, sent %.1f Mbit/s, received %.1f Mbit/s\n",
		l.Mean.CPUCores, l.Mean.RSSMiB, l.Mean.SentMbit, l.Mean.ReceivedMbit)
}
