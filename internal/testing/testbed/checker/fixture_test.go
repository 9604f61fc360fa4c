package checker

import (
	"testing"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/testing/testbed/record"
	"github.com/bulrush-network/bulrush/internal/testing/testbed/record/recordtest"
	"github.com/bulrush-network/bulrush/internal/testing/testbed/workload"
	"github.com/bulrush-network/bulrush/internal/testing/testkit"
)

const fixtureScenario = `
duration: 100s
warm_up: 1s
disk_cap: 1GiB
groups:
  - {name: honest, count: 5}
  - {name: restarting, count: 1}
  - {name: bomber, count: 1, behaviors: [fork_bomb]}
accounts: {count: 1000}
load: {rate: 10}
clients:
  misbehavior: {replays_percent: 3, double_spends_percent: 3, overdrafts_percent: 3, mistimed_percent: 3, bad_signatures_percent: 3, new_accounts_percent: 3}
faults:
  - {kind: kill, group: restarting, at: 5s, duration: 5s}
  - {kind: partition, sides: [50, 50], at: 30s, duration: 40s}
windows:
  - {name: before, from: 0s, to: 25s}
`

const (
	restartingNode = 5
	bomberNode     = 6
	blockInterval  = 500 * time.Millisecond
	partitionStart = 30 * time.Second
	partitionEnd   = 70 * time.Second
	catchUpEnd     = 12 * time.Second
)

// fixture is the record of a correct run, built without a node.
type fixture struct {
	*record.Run
	*record.Host
	balances    map[int]uint64
	entryCounts map[int]uint64
}

func newFixture(t *testing.T) *fixture {
	run := recordtest.NewRun(t, fixtureScenario)
	f := &fixture{Run: run, Host: &record.Host{ChainID: run.Network.ChainID}, balances: map[int]uint64{}, entryCounts: map[int]uint64{}}
	for account := range run.Workload.AccountCount {
		f.balances[account] = run.Workload.GetGenesisBalance(account)
	}
	var blockTimes []int64
	for at := -run.Plan.WarmUp + blockInterval; at <= run.Plan.Duration; at += blockInterval {
		if at <= partitionStart || at > partitionEnd {
			f.Order, blockTimes = append(f.Order, record.Block{Commit: chain.Commit{Time: testkit.StartTime.Add(at)}}), append(blockTimes, at.Milliseconds())
			for len(f.Submissions) < run.Workload.Len() && run.Workload.GetTime(len(f.Submissions)) < at {
				f.addSubmission(at)
			}
		}
		f.addSamples(at)
	}
	f.sealOrder()
	digests := func() (digests record.DigestRange) {
		for index := range f.Order {
			digests.Append(&f.Order[index].Commit)
		}
		return digests
	}
	busiest := run.Workload.GetSenderAccount(0)
	for index := range run.Plan.Nodes {
		f.Nodes = append(f.Nodes, record.NodeSummary{
			Node: index, Digests: digests(), Evidence: []record.Evidence{{Validator: bomberNode}},
			Accounts: []record.Account{{Index: busiest, Height: chain.Height(len(f.Order)), Balance: f.balances[busiest], EntryCount: f.entryCounts[busiest]}},
		})
	}
	for index, planned := range run.Plan.ReaderList {
		reader := record.Reader{Index: index, Digests: digests(), TimesMillis: blockTimes}
		for range blockTimes {
			reader.Thresholds = append(reader.Thresholds, planned.Threshold)
		}
		f.Readers = append(f.Readers, reader)
	}
	f.Events = []record.Event{{At: 5 * time.Second, Kind: record.EventFaultStart, Node: restartingNode}, {At: 10 * time.Second, Kind: record.EventFaultEnd, Node: restartingNode}}
	f.Attacks = []record.Attack{{Node: bomberNode, ForksScheduled: 1000, ForksSigned: 990, ForksSent: 990, DeliveredBytes: 5000}}
	return f
}

// addSubmission completes the next submission at the time at, and adds it to the last block if it is valid.
func (f *fixture) addSubmission(at time.Duration) {
	index := len(f.Submissions)
	submission := f.Workload.GetSubmission(index)
	sent := record.Submission{ExpiresAt: uint32(testkit.StartTime.Add(at + 30*time.Second).ToSeconds())}
	switch submission.Kind {
	case workload.KindReplay:
		sent = f.Submissions[submission.Original]
	case workload.KindMistimed:
		sent.ExpiresAt, sent.Result = sent.ExpiresAt-30, record.ResultExpired
	case workload.KindBadSignature:
		sent.Result = record.ResultInvalid
	default:
		block := &f.Order[len(f.Order)-1]
		sent.Result, sent.Threshold, sent.Height, sent.Position = record.ResultFinal, chain.NetworkThreshold, uint32(len(f.Order)), uint32(len(block.Entries))
		f.balances[submission.Sender] -= f.Network.Parameters.TransferFee
		f.entryCounts[submission.Sender]++
		switch {
		case submission.Amount > f.balances[submission.Sender]:
			sent.Outcome = transfer.InsufficientFunds
		case submission.Amount < f.Network.Parameters.MinimumBalance:
			sent.Outcome = transfer.BelowMinimumBalance
		default:
			sent.Outcome = transfer.Applied
			f.balances[submission.Sender] -= submission.Amount
			f.balances[submission.Recipient] += submission.Amount
			if submission.Recipient != submission.Sender {
				f.entryCounts[submission.Recipient]++
			}
		}
		block.Entries = append(block.Entries, record.Entry{Index: uint32(index), ExpiresAt: sent.ExpiresAt, Outcome: sent.Outcome})
	}
	sent.Index, sent.EndMillis = uint32(index), uint32((at - f.Workload.GetTime(index)).Milliseconds())
	f.Submissions = append(f.Submissions, sent)
}

func (f *fixture) addSamples(at time.Duration) {
	for index := range f.Plan.Nodes {
		status := record.Status{At: at, Node: index, State: record.StateVoting, Round: chain.Round(len(f.Order)), Height: chain.Height(len(f.Order))}
		elapsed := at + f.Plan.WarmUp
		if index == restartingNode && at >= 5*time.Second {
			if elapsed = at - 10*time.Second; elapsed <= 0 {
				continue
			} else if at < catchUpEnd {
				status.State, status.Height = record.StateCatchingUp, chain.Height((5*time.Second+f.Plan.WarmUp)/blockInterval)
			}
		}
		if at > partitionStart && at <= partitionEnd {
			status.State = "no_quorum"
		}
		byteCount := uint64(elapsed.Seconds() * megabitBytes)
		f.Statuses = append(f.Statuses, status)
		f.Usage = append(f.Usage, record.Usage{At: at, Node: index, RSSBytes: 40 * mebibyte, DiskBytes: 9 * mebibyte, CPUTime: elapsed / 4})
		f.Metrics = append(f.Metrics, record.Metrics{At: at, Node: index, SentBytes: byteCount, ReceivedBytes: 2 * byteCount, MaxStoredForks: 3})
	}
}

// sealOrder computes the commits of the order from its entries.
func (f *fixture) sealOrder() {
	previous := f.Network.GetGenesisCommit()
	for index := range f.Order {
		block := &f.Order[index]
		var leaves []chain.Hash
		for _, entry := range block.Entries {
			unsigned := f.Book.BuildTransfer(f.Workload.GetSubmission(int(entry.Index)), entry.ExpiresAt)
			if entry.Foreign != nil {
				unsigned = *entry.Foreign
			}
			leaves = append(leaves, transfer.HashLeaf(unsigned.ComputeID(f.ChainID), entry.Outcome))
		}
		block.Commit = chain.Commit{IsExtended: true, Time: block.Commit.Time, Height: previous.Height + 1, Previous: previous.ComputeHash(), OutcomeCount: uint32(len(leaves)), OutcomeRoot: transfer.ReduceToRoot(leaves)}
		previous = block.Commit
	}
}

// findSubmission returns the last submission of kind.
func (f *fixture) findSubmission(kind workload.Kind) *record.Submission {
	index := len(f.Submissions) - 1
	for f.Workload.GetKind(index) != kind {
		index--
	}
	return &f.Submissions[index]
}

func (f *fixture) getEntry(sent *record.Submission) *record.Entry {
	return &f.Order[sent.Height-1].Entries[sent.Position]
}

func (f *fixture) appendEntry(entry record.Entry) {
	f.Order = append(f.Order, record.Block{Commit: f.Order[len(f.Order)-1].Commit, Entries: []record.Entry{entry}})
	f.sealOrder()
}

// removeEntry drops sent, which must be the last entry of its block, from the order.
func (f *fixture) removeEntry(sent *record.Submission) {
	block := &f.Order[sent.Height-1]
	block.Entries = block.Entries[:sent.Position]
	f.sealOrder()
}

// modifyStatuses calls modify for the statuses in [from, to) of node, or of all nodes for record.NoNode.
func (f *fixture) modifyStatuses(node int, from, to time.Duration, modify func(*record.Status)) {
	for index := range f.Statuses {
		if status := &f.Statuses[index]; (node == record.NoNode || status.Node == node) && status.At >= from && status.At < to {
			modify(status)
		}
	}
}
