package client

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/bulrush-network/bulrush/internal/rpc/api"
)

// submission is one transfer from its start to its result. The submitter's mutex guards the fields after deliver.
type submission struct {
	transfer    Transfer
	id          Hash
	threshold   Percent
	deadline    time.Time
	timeout     time.Duration
	maxRefusals int
	deliver     func(Result)

	// route is nil once the submission has its result. Until then, that describes the last refusal or failure.
	route  *route
	result Result
	// sequence numbers the submissions in the order of their start, from 1.
	sequence int64
	// version identifies the item of the queue that holds the submission.
	version      uint32
	timeoutTimer *time.Timer
	// attempts are the copies that await a response or a certificate, at most one per node.
	attempts []*attempt
	// entry is the entry node of the last send, and sentAt its time. It is nil while the submission waits for a send.
	entry                                           *node
	sentAt                                          time.Time
	sendCount, refusalCount, retryCount, hedgeCount int
	// mayBeAccepted is set once a copy has ended without a refusal.
	mayBeAccepted bool
	// wasExpiring is set if the transfer was near or past its expiry at the start. The caller then needs a proof.
	wasExpiring bool
	// wasExpired is set if it was past its expiry. It selects the backlog and the windows.
	wasExpired bool
	ownCause   ownCause
	// leftNodes have failed or were late, and prunedNodes have responded with ReasonPruned.
	leftNodes, prunedNodes []*node
	// suspect is the node that the last hedge left. It is at fault if the hedge brings a final result promptly.
	suspect *node
}

func (s *submission) getStartTime() time.Time { return s.deadline.Add(-s.timeout) }

// attempt is one copy of a transfer at one node.
type attempt struct {
	submission *submission
	target     *node
	startedAt  time.Time
	// knownHeight is the submitter's at startedAt, and windowPosition the attemptCount of the window.
	knownHeight    Height
	windowPosition int
	// stream holds the attempt until it has a response, under tag once it is written.
	stream *submitStream
	tag    uint64
	// isConnected is nil until the attempt is written, and false until its message has a connection. Until then the node has not received it.
	isConnected *atomic.Bool
	// claim waits in group for the proof of its height.
	claim            *api.Result
	group            *claimGroup
	isClosed         bool
	provisionalCount int
}

func (a *attempt) getWindow() *nodeWindow { return a.target.getWindow(a.submission) }

// submitter is the state machine of all submissions of a Client. Its timers and
// stream goroutines enter it through mutex and leave it through unlock.
type submitter struct {
	client      *Client
	fanOut      int
	retryDelay  time.Duration
	maxInFlight int

	mutex, callerMutex sync.Mutex
	routes             map[Address]*route
	lastSequence       int64
	// expiredBacklog is that of the submissions with wasExpired.
	backlog, expiredBacklog backlogQueue
	hedges, retries         pacedQueue
	hasQueueTimer           bool
	capacity                capacityQueue
	// archive is the last node that had a result which another node had pruned, or nil.
	archive *node
	// progressAt is the time of the last terminal result, and stallHedgeAt that of the last hedge without a suspected node.
	progressAt, stallHedgeAt time.Time
	entries                  entrySelector
	// knownHeight is the highest height of a final result.
	knownHeight Height
	// blockTime is the latest time of a result.
	blockTime   time.Time
	streams     map[*node]*submitStream
	claimGroups map[claimKey]*claimGroup
	// earlyResultAt is the time of the last accepted provisional result.
	earlyResultAt time.Time
	// expiryClaims wait for a query.
	expiryClaims map[expiryClaimKey][]*attempt
	hedging      hedgePolicy
	stats        Stats
	// scannedCount counts the attempts that searches have examined. It is proportional to the number of copies.
	scannedCount int
	completions  []*submission
	isClosed     bool
}

func newSubmitter(client *Client, config Config) *submitter {
	return &submitter{
		client: client, fanOut: config.FanOut, retryDelay: cmp.Or(config.RetryDelay, defaultRetryDelay), maxInFlight: cmp.Or(config.MaxInFlight, defaultMaxInFlight),
		hedges: newPacedQueue(), retries: newPacedQueue(), entries: entrySelector{nodes: client.nodes}, hedging: hedgePolicy{delay: initialHedgeDelay},
		routes: map[Address]*route{}, streams: map[*node]*submitStream{}, claimGroups: map[claimKey]*claimGroup{},
		expiryClaims: map[expiryClaimKey][]*attempt{},
	}
}

// unlockAndDeliverResults sends what the nodes have space for, releases the mutex and then delivers the results that were decided under it.
func (s *submitter) unlockAndDeliverResults() {
	now := time.Now()
	s.sendBacklog(now)
	s.grantCapacity(now)
	completions := s.completions
	s.completions = nil
	s.mutex.Unlock()
	for _, completed := range completions {
		completed.deliver(completed.result)
	}
}

// lockForCaller lets one caller or timeout at a time wait for mutex, so that the streams never wait behind thousands.
func (s *submitter) lockForCaller() {
	s.callerMutex.Lock()
	defer s.callerMutex.Unlock()
	s.mutex.Lock()
}

func (s *submitter) startSubmissions(ctx context.Context, submissions ...*submission) {
	s.lockForCaller()
	defer s.unlockAndDeliverResults()
	for _, started := range submissions {
		switch {
		case s.isClosed, ctx.Err() != nil:
			s.addCompletion(started, buildResult(StatusRefused, ReasonCanceled, nil))
		case started.result.Err != nil:
			s.addCompletion(started, buildResult(StatusRefused, ReasonInvalidTransfer, nil))
		case s.stats.InFlightCount >= s.maxInFlight:
			s.addCompletion(started, buildResult(StatusRefused, ReasonOverloaded, nil))
		default:
			s.startSubmission(started, time.Now())
		}
	}
}

func (s *submitter) startSubmission(started *submission, now time.Time) {
	s.stats.InFlightCount++
	s.lastSequence++
	s.capacity.useGrant()
	if started.threshold > DefaultThreshold {
		s.capacity.setOwnCause(started, causeThreshold)
	}
	s.hedges.tokens += hedgeRatio
	started.sequence, started.wasExpired = s.lastSequence, s.isExpired(started, now)
	started.wasExpiring = started.wasExpired || s.isExpiring(started)
	started.timeoutTimer = time.AfterFunc(getTimerDelay(started.deadline), func() { s.abandonSubmissions(ReasonTimeout, started) })
	s.joinRoute(started, now)
	s.moveToBacklog(started)
	s.sendBacklog(now)
	s.startQueueTimer()
}

// sendCopy sends a copy unless target already has one.
func (s *submitter) sendCopy(sent *submission, target *node, now time.Time) {
	if slices.ContainsFunc(sent.attempts, func(open *attempt) bool { return open.target == target }) {
		return
	}
	if len(sent.attempts) >= max(maxOpenCalls, s.fanOut+1) {
		sent.mayBeAccepted = true
		s.closeAttempt(sent.attempts[0])
	}
	started := &attempt{submission: sent, target: target, startedAt: now, knownHeight: s.knownHeight, windowPosition: target.getWindow(sent).attemptCount + 1}
	sent.attempts = append(sent.attempts, started)
	sent.sendCount++
	started.getWindow().attemptCount++
	s.enqueueAttempt(started)
}

func (s *submitter) sendToEntry(sent *submission, entry *node, now time.Time) {
	sent.entry, sent.sentAt = entry, now
	s.sendCopy(sent, entry, now)
	s.hedges.scheduleSubmission(sent, s.getHedgeTime(sent))
}

func (s *submitter) closeAttempt(closed *attempt) {
	closed.isClosed = true
	closed.getWindow().attemptCount--
	closed.getWindow().reportedCount -= min(closed.provisionalCount, 1)
	closed.detachFromStream()
	s.leaveClaimGroup(closed)
	closed.submission.attempts = slices.DeleteFunc(closed.submission.attempts, func(open *attempt) bool { return open == closed })
}

// finishSubmission decides the result of a submission that has none yet.
func (s *submitter) finishSubmission(finished *submission, result Result) {
	finished.timeoutTimer.Stop()
	if result.Status == StatusRefused && result.Reason != ReasonCanceled && s.hasExpiredUnsent(finished) {
		finished.result.Err = errExpiredUnsent
	}
	for len(finished.attempts) > 0 {
		s.closeAttempt(finished.attempts[0])
	}
	if finished.route.openCount--; finished.route.openCount == 0 {
		delete(s.routes, finished.transfer.Sender)
	}
	finished.route = nil
	finished.version++
	s.stats.InFlightCount--
	s.capacity.setOwnCause(finished, causeNone)
	s.addCompletion(finished, result)
}

func (s *submitter) addCompletion(finished *submission, result Result) {
	result.ID, result.Transfer, result.SendCount = finished.id, finished.transfer, finished.sendCount
	if !result.IsTerminal() {
		result.Err = finished.result.Err
	}
	finished.result, s.completions = result, append(s.completions, finished)
}

// abandonSubmissions ends the open ones of submissions with the most that is known about each.
func (s *submitter) abandonSubmissions(reason Reason, submissions ...*submission) {
	s.lockForCaller()
	defer s.unlockAndDeliverResults()
	for _, open := range submissions {
		if len(open.attempts) > 0 && reason == ReasonTimeout && open.threshold <= DefaultThreshold {
			open.attempts[0].getWindow().recordTimeout(open.attempts[0])
		}
		switch {
		case open.route == nil:
		case len(open.prunedNodes) > 0 && reason == ReasonTimeout:
			s.finishSubmission(open, buildResult(StatusUnknown, ReasonPruned, nil))
		case open.result.Reason == ReasonThresholdUnreachable && open.mayBeAccepted && reason == ReasonTimeout:
			s.finishSubmission(open, buildResult(StatusUnknown, ReasonThresholdUnreachable, nil))
		case open.mayBeAccepted || slices.ContainsFunc(open.attempts, func(other *attempt) bool { return other.isConnected != nil }):
			s.finishSubmission(open, buildResult(StatusUnknown, reason, nil))
		case reason == ReasonCanceled:
			s.finishSubmission(open, buildResult(StatusRefused, reason, nil))
		default:
			s.finishSubmission(open, Result{Status: StatusRefused, Reason: cmp.Or(open.result.Reason, reason), Node: open.result.Node, NodeIndex: open.result.NodeIndex})
		}
	}
}

func (s *submitter) closeSubmitter() {
	s.mutex.Lock()
	s.isClosed = true
	var submissions []*submission
	for _, item := range slices.Concat(s.backlog.submissionQueue, s.expiredBacklog.submissionQueue, s.hedges.submissionQueue, s.retries.submissionQueue) {
		submissions = append(submissions, item.queued)
	}
	s.mutex.Unlock()
	s.abandonSubmissions(ReasonCanceled, submissions...)
}
