package client

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
)

// submission is one transfer from its start to its result. The submitter's mutex guards the fields after deliver.
type submission struct {
	transfer    Transfer
	id          Hash
	threshold   Percent
	deadline    time.Time
	maxRefusals int
	deliver     func(Result)

	// route is nil once the submission has a result.
	route *route
	// sequence numbers the submissions in the order of their start, from 1.
	sequence     uint64
	timeoutTimer *time.Timer
	// attempts are the copies that await a response or a certificate, at most one per node.
	attempts []*attempt
	// entry is the entry node of the last send, and sentAt its time.
	entry        *node
	sentAt       time.Time
	sendCount    int
	refusalCount int
	// mayBeAccepted is set once a copy has ended without a refusal.
	mayBeAccepted bool
	// isWaiting is set until the first send, and from the failure of the entry node's copy until the next.
	isWaiting bool
	// isExpiring is set once the backlog has held the transfer until shortly before its expiry.
	isExpiring bool
	// isDependent is set if, at the last send, the transfer was in flight at another node.
	isDependent bool
	// wasRefusedAlone is set after a refusal that concerned no other transfer of the sender.
	wasRefusedAlone bool
	// prunedNodes have responded with ReasonPruned.
	prunedNodes []*node
	// lastReason is that of the last refusal or failure, from lastNode.
	lastReason Reason
	lastNode   *node
	lastErr    error
	hedgeCount int
	// suspect is the node that the last hedge left. It is at fault if the hedge brings a final result promptly.
	suspect *node
}

// attempt is one copy of a transfer at one node.
type attempt struct {
	submission *submission
	target     *node
	startedAt  time.Time
	// knownHeight is the submitter's at startedAt, and isExpiring the submission's.
	knownHeight Height
	isExpiring  bool
	// stream holds the attempt until it has a response, under tag once isWritten is set.
	stream    *submitStream
	tag       uint64
	isWritten bool
	// isConnected, which the attempts of one message share, is set once that has a connection. Until then the node has not received it.
	isConnected *atomic.Bool
	// claim is a final response that waits in group for a certificate.
	claim    *api.Result
	group    *claimGroup
	isClosed bool
	// provisionalAllowance is the number of further provisional results that are examined. The last waits in provisionalGroup.
	provisionalAllowance int
	provisionalGroup     *provisionalGroup
}

type completion struct {
	deliver func(Result)
	result  Result
}

// submitter is the state machine of all submissions of a Client. Its timers and
// stream goroutines enter it through mutex and leave it through unlock.
type submitter struct {
	client      *Client
	fanOut      int
	retryDelay  time.Duration
	maxInFlight int

	mutex        sync.Mutex
	routes       map[routeKey]*route
	lastSequence uint64
	// backlog holds the waiting submissions that no route has postponed, and some finished ones. No node had space for it at blockedAt.
	backlog   submissionHeap
	blockedAt time.Time
	// archive is the last node that had a result which another node had pruned, or nil.
	archive *node
	// lateRoutes wait for a hedge and retryRoutes for the retry budget, oldest
	// first. While hasQueueTimer is set, a timer examines them.
	lateRoutes, retryRoutes  []*route
	hasQueueTimer            bool
	hedgeBudget, retryBudget copyBudget
	// progressAt is the time of the last final result, and stallHedgeAt that of the last hedge without a suspected node.
	progressAt, stallHedgeAt time.Time
	// overloadLevel is the moving fraction of the responses with ReasonOverloaded.
	overloadLevel float64
	entries       entrySelector
	// knownHeight is the highest height of a final result.
	knownHeight Height
	// blockTime is the latest time of a result.
	blockTime         time.Time
	streams           map[*node]*submitStream
	claimGroups       map[claimKey]*claimGroup
	provisionalGroups map[claimKey]*provisionalGroup
	// earlyHeight is the highest height of an accepted provisional result, and earlyResultAt the time of the last one.
	earlyHeight   Height
	earlyResultAt time.Time
	// expiryGroups holds the groups that can still grow.
	expiryGroups map[expiryClaimKey]*expiryGroup
	// prefetchedHeights holds, by threshold, the highest height whose proof was requested ahead.
	prefetchedHeights [MaxThreshold + 1]Height
	prefetchTimeout   time.Duration
	// validatorNodes holds, by validator index, the node that says it is that validator.
	validatorNodes []*node
	// validatorSearchAt is the earliest time of the next startValidatorSearch.
	validatorSearchAt time.Time
	hedging           hedgePolicy
	stats             Stats
	completions       []completion
	isClosed          bool
}

func newSubmitter(client *Client, config Config) *submitter {
	return &submitter{
		client: client, fanOut: config.FanOut, retryDelay: config.RetryDelay, maxInFlight: config.MaxInFlight,
		hedgeBudget: newCopyBudget(), retryBudget: newCopyBudget(), entries: entrySelector{nodes: client.nodes},
		routes: map[routeKey]*route{}, streams: map[*node]*submitStream{}, claimGroups: map[claimKey]*claimGroup{}, hedging: newHedgePolicy(),
		expiryGroups: map[expiryClaimKey]*expiryGroup{}, provisionalGroups: map[claimKey]*provisionalGroup{},
		validatorNodes: make([]*node, chain.MaxValidators), prefetchTimeout: defaultPrefetchTimeout,
	}
}

// unlockAndDeliverResults sends what the nodes have space for, releases the mutex and then delivers the results that were decided under it.
func (s *submitter) unlockAndDeliverResults() {
	s.sendBacklog()
	completions := s.completions
	s.completions = nil
	s.mutex.Unlock()
	for index := range completions {
		completions[index].deliver(completions[index].result)
	}
}

func (s *submitter) getStats() Stats {
	s.mutex.Lock()
	defer s.unlockAndDeliverResults()
	stats := s.stats
	stats.HedgeDelay = s.hedging.delay
	return stats
}

func (s *submitter) startSubmissions(submissions ...*submission) {
	s.mutex.Lock()
	defer s.unlockAndDeliverResults()
	for _, started := range submissions {
		s.startSubmission(started)
	}
}

func (s *submitter) startSubmission(started *submission) {
	if s.isClosed || s.stats.InFlightCount >= s.maxInFlight {
		reason := ReasonOverloaded
		if s.isClosed {
			reason = ReasonCanceled
		}
		s.completions = append(s.completions, completion{started.deliver,
			s.client.buildRefusal(started.transfer, reason, nil)})
		return
	}
	s.stats.InFlightCount++
	s.hedgeBudget.addTokens(time.Now(), hedgeRatio)
	started.timeoutTimer = time.AfterFunc(getTimerDelay(started.deadline), func() { s.abandonSubmissions(ReasonTimeout, started) })
	s.joinRoute(started)
	s.sendBacklog()
}

// sendCopy sends a copy unless target already has one.
func (s *submitter) sendCopy(sent *submission, target *node) {
	if slices.ContainsFunc(sent.attempts, func(open *attempt) bool { return open.target == target }) {
		return
	}
	if len(sent.attempts) >= max(maxOpenCalls, s.fanOut+1) {
		sent.mayBeAccepted = true
		s.closeAttempt(sent.attempts[0])
	}
	started := &attempt{submission: sent, target: target, startedAt: time.Now(), knownHeight: s.knownHeight, isExpiring: sent.isExpiring}
	sent.attempts = append(sent.attempts, started)
	sent.sendCount++
	target.countAttempt(started, 1)
	s.enqueueAttempt(started)
}

func (s *submitter) sendToEntry(sent *submission) {
	current, isFirstSend := sent.route, sent.sendCount == 0
	sent.entry, sent.sentAt = current.entry, time.Now()
	sent.isDependent = len(sent.attempts) > 0
	s.sendCopy(sent, current.entry)
	if !isFirstSend || s.fanOut <= 1 {
		return
	}
	if len(current.fanOutNodes) == 0 || current.fanOutNodes[0] != current.entry {
		current.fanOutNodes = []*node{current.entry}
		for len(current.fanOutNodes) < min(s.fanOut, len(s.client.nodes.nodes)) {
			current.fanOutNodes = append(current.fanOutNodes,
				s.entries.selectEntry(sent.sentAt, time.Time{}, current.fanOutNodes))
		}
	}
	for _, target := range current.fanOutNodes[1:] {
		s.sendCopy(sent, target)
	}
}

func (s *submitter) closeAttempt(closed *attempt) {
	closed.isClosed = true
	closed.target.countAttempt(closed, -1)
	closed.detachFromStream()
	s.leaveClaimGroup(closed)
	s.leaveProvisionalGroup(closed)
	closed.submission.attempts = slices.DeleteFunc(closed.submission.attempts, func(open *attempt) bool { return open == closed })
}

// finishSubmission decides the result of a submission that has none yet.
func (s *submitter) finishSubmission(finished *submission, result Result) {
	finished.timeoutTimer.Stop()
	for len(finished.attempts) > 0 {
		s.closeAttempt(finished.attempts[0])
	}
	former := finished.route
	finished.route = nil
	s.trimRoute(former)
	s.stats.InFlightCount--
	result.ID, result.Transfer, result.SendCount = finished.id, finished.transfer, finished.sendCount
	if !result.IsTerminal() {
		result.Err = finished.lastErr
	}
	s.completions = append(s.completions, completion{finished.deliver, result})
}

// abandonSubmissions ends submissions with the most that is known about each. It skips nil and finished ones.
func (s *submitter) abandonSubmissions(reason Reason, submissions ...*submission) {
	s.mutex.Lock()
	defer s.unlockAndDeliverResults()
	for _, open := range submissions {
		if open == nil || open.route == nil {
			continue
		}
		if len(open.prunedNodes) > 0 && reason == ReasonTimeout {
			s.finishSubmission(open, buildResult(StatusUnknown, ReasonPruned, nil))
		} else if open.mayBeAccepted || slices.ContainsFunc(open.attempts, func(other *attempt) bool {
			return other.isWritten
		}) {
			s.finishSubmission(open, buildResult(StatusUnknown, reason, nil))
		} else if reason == ReasonCanceled {
			s.finishSubmission(open, buildResult(StatusRefused, reason, nil))
		} else {
			s.finishSubmission(open, buildResult(StatusRefused, cmp.Or(open.lastReason, reason), open.lastNode))
		}
	}
}

func (s *submitter) closeSubmitter() {
	s.mutex.Lock()
	s.isClosed = true
	var submissions []*submission
	for open := range maps.Values(s.routes) {
		submissions = append(submissions, open.submissions...)
	}
	s.unlockAndDeliverResults()
	s.abandonSubmissions(ReasonCanceled, submissions...)
}
