package checker

import (
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/testing/testbed/record"
	"github.com/bulrush-network/bulrush/internal/testing/testbed/report"
	"github.com/bulrush-network/bulrush/internal/testing/testbed/scenario"
	"github.com/bulrush-network/bulrush/internal/testing/testbed/workload"
	"github.com/bulrush-network/bulrush/internal/traffic"
)

// checkSubmissions compares every client result with the order.
func (c *checker) checkSubmissions() {
	type resultKey struct {
		kind   workload.Kind
		result record.Result
	}
	counts := map[resultKey]int{}
	var sendLags []report.Millis
	for index := range c.submissions {
		sent, submission := &c.submissions[index], c.Workload.GetSubmission(index)
		counts[resultKey{submission.Kind, sent.Result}]++
		if sent.Result == record.ResultUnsent {
			continue
		}
		if c.Workload.GetTime(index)+time.Duration(sent.SendMillis)*time.Millisecond <= c.Plan.Duration+workload.SendGrace {
			sendLags = append(sendLags, report.Millis(sent.SendMillis))
		}
		if sent.Result == record.ResultFinal {
			c.checkFinalResult(index, submission)
		} else {
			c.checkOtherResult(index, submission)
		}
	}
	for key, count := range counts {
		c.report.Results[key.kind.String()+"/"+key.result.String()] = count
	}
	c.report.SendLag = traffic.ComputeDistribution(sendLags)
	c.report.AttemptedPercent = 100 * float64(len(sendLags)) / float64(max(1, len(c.submissions)))
	if 100*len(sendLags) < minAttemptedPercent*len(c.submissions) {
		c.addViolation(promiseInvalidRun, "clients_behind_schedule", "clients attempted %d of %d submissions, expected at least %d%%", len(sendLags), len(c.submissions), minAttemptedPercent)
	}
}

func (c *checker) checkFinalResult(index int, submission workload.Submission) {
	sent, placed := &c.submissions[index], c.placements[index]
	if submission.Kind == workload.KindReplay {
		placed = c.placements[submission.Original]
	}
	if sent.Threshold < chain.NetworkThreshold {
		c.addViolation("P4", "threshold_not_reached", "submission %d was reported final at %d%%, expected at least %d%%", index, sent.Threshold, chain.NetworkThreshold)
	}
	switch {
	case int(sent.Height) > len(c.order):
		c.addViolation("P1", "final_beyond_archive", "submission %d was reported final at height %d, but the archive ends at %d", index, sent.Height, len(c.order))
	case placed.height == 0:
		c.addViolation("P1", "final_transfer_lost", "submission %d was reported final at height %d, but the order does not have it", index, sent.Height)
	case placed != placement{height: sent.Height, position: sent.Position, expiresAt: sent.ExpiresAt, outcome: sent.Outcome}:
		c.addViolation("P1", "final_result_differs", "submission %d was reported %s at height %d, index %d, but the order has it %s at height %d, index %d",
			index, sent.Outcome, sent.Height, sent.Position, placed.outcome, placed.height, placed.position)
	}
}

func (c *checker) checkOtherResult(index int, submission workload.Submission) {
	sent, placed := &c.submissions[index], c.placements[index]
	if submission.Kind == workload.KindReplay {
		placed = c.placements[submission.Original]
	}
	isOrdered := placed.height != 0 && placed.expiresAt == sent.ExpiresAt
	mayAbandon := c.Plan.Clients.OnRefusal == scenario.RefusalAbandon
	addViolation := func(rule string) {
		c.addViolation("P11", rule, "submission %d (%s, account %d, expiry %d, scheduled at %v) ended %s after %v; its height in the order is %d",
			index, submission.Kind, submission.Sender, sent.ExpiresAt, c.Workload.GetTime(index).Round(time.Millisecond), sent.Result, sent.GetLatency(), placed.height)
	}
	switch {
	case sent.Result == record.ResultExpired && isOrdered:
		addViolation("expired_transfer_ordered")
	case submission.Kind == workload.KindBadSignature || submission.Kind == workload.KindMistimed:
		// A hostile or unavailable entry node may give any response but final.
	case sent.Result == record.ResultInvalid:
		addViolation("valid_transfer_refused")
	case submission.Kind == workload.KindReplay:
	case sent.Result == record.ResultAbandoned && mayAbandon && isOrdered:
		addViolation("refused_transfer_ordered")
	case sent.Result == record.ResultAbandoned && mayAbandon:
	case isOrdered:
		addViolation("final_transfer_unreported")
	default:
		addViolation("transfer_not_finalized")
	}
}
