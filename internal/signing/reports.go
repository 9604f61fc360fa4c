package signing

import (
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
)

// Report is a peer's unproven response to a query of this process.
type Report struct {
	Era chain.Era
	// HoldsLease is set if the peer is in StateHolder. A resumed peer clears it, so that all validators
	// of a network that starts can resume, and not only the first two-thirds.
	HoldsLease bool
	// IsStalled is set if the peer has seen no new certificate for StallTimeout, or just after a stall for repeatedStallTimeout.
	IsStalled bool
	// IsStandby is set if the peer's home does not own its key's lease, and so knows nothing of the units that the owner holds.
	IsStandby bool
}

type receivedReport struct {
	Report
	receivedAt time.Duration
}

// reports is indexed by validator. It holds each peer's latest report, or nil.
type reports []*receivedReport

// HandleReport takes the report of a peer that has no validator connection to another process of the key.
func (m *Machine) HandleReport(now time.Duration, peer chain.ValidatorIndex, report Report) {
	held := m.reports[peer]
	if report.IsStandby && held != nil && !held.IsStandby && held.Era >= report.Era && now < held.receivedAt+reportLifetime {
		return
	}
	m.reports[peer] = &receivedReport{report, now}
}

// BuildReport returns this process's report. idleRound is the duration of a round without entries.
func (m *Machine) BuildReport(now, idleRound time.Duration) Report {
	timeout := StallTimeout
	if !m.timers.repeatedStall.hasExpired(m.progress.time) {
		timeout = repeatedStallTimeout
	}
	return Report{Era: m.start.Era, HoldsLease: m.state == StateHolder, IsStalled: now >= m.progress.time+max(timeout, 2*idleRound)}
}

// showStall reports whether the era of start cannot end without a resumption: a quorum has reported from
// it, and either the holders are no quorum or a quorum is stalled. The process counts as stalled and as no holder.
// Unless countsStandbys is set, a standby's report counts as none.
func (r reports) showStall(now time.Duration, config Config, start *chain.EraStart, countsStandbys bool) bool {
	validators := config.Network.Validators
	var reportedWeight, stalledWeight, unleasedWeight chain.Weight
	for index, weight := range validators.Weights {
		report := r[index]
		if chain.ValidatorIndex(index) == config.Self {
			report = &receivedReport{Report{Era: start.Era, IsStalled: true}, now}
		}
		switch {
		case start.Standings[index].Banned:
			unleasedWeight += weight
		case report != nil && report.Era == start.Era && (countsStandbys || !report.IsStandby):
			reportedWeight += weight
			if !report.HoldsLease {
				unleasedWeight += weight
			}
			if report.IsStalled && now < report.receivedAt+reportLifetime {
				stalledWeight += weight
			}
		}
	}
	return validators.IsQuorum(reportedWeight) &&
		(validators.IsQuorum(stalledWeight) || !validators.IsQuorum(validators.TotalWeight-unleasedWeight))
}
