package payments

import (
	"hash/maphash"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
	"github.com/bulrush-network/bulrush/internal/rpc/api"
)

const (
	// Above maxToleratedLag, a transfer usually waits longer than a retry at another node takes.
	maxToleratedLag = 250 * time.Millisecond
	// A larger lag causes redirects for redirectFactor times as long, up to maxRedirectDuration.
	// It usually recurs, and a validator that cannot follow the rounds measures none.
	redirectFactor, maxRedirectDuration = 4, 5 * time.Second
	// In a network with fewer than minRedirectValidators, a lagging validator soon proposes its transfers itself.
	minRedirectValidators = 16
	// A client has returnTimeout to resend a redirected transfer. It then gets no redirect for exemptionDuration,
	// or for firstExemptionDuration unless it has also resent the one before: a random choice of nodes sometimes repeats one.
	returnTimeout, firstExemptionDuration, exemptionDuration = 4 * time.Second, time.Second, 30 * time.Second
	// These bound the memory for addresses and for connections. Those of one bucket share their state.
	redirectBucketCount, connectionBucketCount = 256, 1024
)

// redirector makes a lagging validator refuse new transfers, which are final sooner through another node, and which
// would add to its lag. A client that resends one here may have no other node, so every resend exempts its connection briefly.
// It also samples one refused transfer per connection and per address, and exempts those whose sample returns
// (journal/decisions/simple-clients.md). It is safe for concurrent use.
type redirector struct {
	// startTime is the origin of all times. redirectUntil holds a time.Duration.
	startTime     time.Time
	redirectUntil atomic.Int64

	mutex       sync.Mutex
	refused     signatureFilter
	clients     [redirectBucketCount]redirectedClient
	connections [connectionBucketCount]redirectedClient
}

// newRedirector takes the longest time for which a transfer is valid.
func newRedirector(expiryWindow time.Duration) *redirector {
	return &redirector{startTime: time.Now(), refused: signatureFilter{seed: maphash.MakeSeed(), retention: expiryWindow}}
}

type redirectedClient struct {
	// signature belongs to one redirected transfer while isAwaited is set. Another may replace it from replaceAt on.
	signature              chain.Signature
	replaceAt, exemptUntil time.Duration
	// hasReturned is set if the client has resent the transfer before that one.
	isAwaited, hasReturned bool
}

// RecordLag takes each result of replica.Replica.EstimateLag. Only one goroutine may call it.
func (s *Service) RecordLag(lag time.Duration) {
	if state := s.redirects; lag > maxToleratedLag && s.config.Network.GetLatest().Validators.Len() >= minRedirectValidators {
		state.redirectUntil.Store(max(state.redirectUntil.Load(), int64(time.Since(state.startTime)+min(redirectFactor*lag, maxRedirectDuration))))
	}
}

// getClients returns the states of the connection and of its address, whose clients may open a connection per request.
func (r *redirector) getClients(connectionID uint64) (connection, address *redirectedClient) {
	return &r.connections[connectionID%connectionBucketCount], &r.clients[api.GetClientHash(connectionID)%redirectBucketCount]
}

// isRedirected reports whether the node refuses those of transfers that are new.
func (r *redirector) isRedirected(connectionID uint64, transfers []transfer.Transfer) bool {
	if int64(time.Since(r.startTime)) >= r.redirectUntil.Load() {
		return false
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	now := time.Since(r.startTime)
	connection, address := r.getClients(connectionID)
	connection.checkSample(transfers, now)
	address.checkSample(transfers, now)
	if slices.ContainsFunc(transfers, func(offered transfer.Transfer) bool { return r.refused.mayHaveSignature(&offered.Signature, now) }) {
		connection.exemptUntil = max(connection.exemptUntil, now+firstExemptionDuration)
	}
	return now >= max(connection.exemptUntil, address.exemptUntil)
}

// recordRedirect follows the refusal of refused.
func (r *redirector) recordRedirect(connectionID uint64, refused *transfer.Transfer) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	now := time.Since(r.startTime)
	connection, address := r.getClients(connectionID)
	r.refused.addSignature(&refused.Signature, now)
	connection.offerSample(refused, now)
	address.offerSample(refused, now)
}

// checkSample starts an exemption if transfers has the awaited one.
func (c *redirectedClient) checkSample(transfers []transfer.Transfer, now time.Duration) {
	if c.isAwaited && slices.ContainsFunc(transfers, func(offered transfer.Transfer) bool { return offered.Signature == c.signature }) {
		duration := firstExemptionDuration
		if c.hasReturned {
			duration = exemptionDuration
		}
		*c = redirectedClient{exemptUntil: now + duration, hasReturned: true}
	}
}

func (c *redirectedClient) offerSample(refused *transfer.Transfer, now time.Duration) {
	if now >= c.replaceAt {
		c.hasReturned = c.hasReturned && !c.isAwaited
		c.signature, c.replaceAt, c.isAwaited = refused.Signature, now+returnTimeout, true
	}
}
