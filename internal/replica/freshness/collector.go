package freshness

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
)

const (
	noDeadline time.Duration = math.MaxInt64
	// minQueryCount is the least size of a sample, so a small network is queried whole.
	minQueryCount = 16
	// firstResponseDelay is the wait for further statements before a response. It doubles with each response.
	firstResponseDelay = 50 * time.Millisecond
)

// Collector signs a validator's statements, and collects those of others for its peers. It does not verify them.
type Collector struct {
	config Config
	random *rand.Rand
	// waitingPeers have sent waitingNonces, oldest first, for a collection that starts at startAt or later.
	waitingPeers  []transport.PeerID
	waitingNonces []nonce
	startAt       time.Duration
	collections   []*collection
	// queryAllowedAt is indexed by validator. It allows one query per interval, and a burst of two.
	queryAllowedAt []time.Duration
	// handleOwnResponse takes the responses for the nonces of config.Self.
	handleOwnResponse func(*message)
}

type collection struct {
	peers     []transport.PeerID
	nonces    []nonce
	digest    chain.Hash
	expiresAt time.Duration
	isAwaited map[transport.PeerID]bool
	// unsentStatements go out at respondAt, or once no validator is awaited.
	unsentStatements         []statement
	respondAt, responseDelay time.Duration
}

// NewCollector returns the Collector of validator config.Self.
func NewCollector(config Config) *Collector {
	return &Collector{
		config: config, random: rand.New(rand.NewPCG(config.Seed, 1)),
		queryAllowedAt: make([]time.Duration, config.Network.Validators.Len()),
	}
}

// HandleMessage takes a KindRequest, KindQuery or KindStatement. An error is the fault of peer. Call Advance afterwards.
func (c *Collector) HandleMessage(now time.Duration, peer transport.PeerID, encoded []byte) error {
	received, err := decodeMessage(c.config.Network.Validators, encoded)
	switch {
	case err != nil:
		return err
	case received.kind == KindRequest:
		c.queueNonce(peer, received.nonces[0])
	case int(peer) >= len(c.queryAllowedAt):
	case received.kind == KindQuery:
		c.handleQuery(now, peer, received.digest)
	case received.kind == KindStatement:
		return c.handleStatement(peer, received)
	}
	return nil
}

// queueNonce keeps the latest nonce of each peer.
func (c *Collector) queueNonce(peer transport.PeerID, received nonce) {
	if index := slices.Index(c.waitingPeers, peer); index >= 0 {
		c.waitingNonces[index] = received
	} else {
		c.waitingPeers, c.waitingNonces = append(c.waitingPeers, peer), append(c.waitingNonces, received)
	}
}

func (c *Collector) handleQuery(now time.Duration, peer transport.PeerID, digest chain.Hash) {
	if now < c.queryAllowedAt[peer] {
		return
	}
	interval := c.config.getInterval()
	c.queryAllowedAt[peer] = max(c.queryAllowedAt[peer], now-interval) + interval
	if signed := c.signStatement(digest); signed != nil {
		response := message{kind: KindStatement, isReadIndex: c.config.isReadIndex, digest: digest, statements: signed}
		c.config.Transport.Send(peer, transport.LaneLive, response.encodeMessage())
	}
}

// signStatement returns one statement, or none if it would have expired already.
func (c *Collector) signStatement(digest chain.Hash) []statement {
	signed := statement{signer: chain.ValidatorIndex(c.config.Self), height: c.config.GetHeight(), lag: c.config.GetLag()}
	if c.config.Signer == nil || signed.lag >= MaxAge {
		return nil
	}
	if c.config.isReadIndex {
		_, signed.unsupportedWeight = c.config.sumConnectedWeight()
	}
	signed.signature = c.config.Signer.Sign(signed.buildSigningMessage(c.config.Network, digest, c.config.isReadIndex))
	return []statement{signed}
}

func (c *Collector) handleStatement(peer transport.PeerID, received *message) error {
	if signer := received.statements[0].signer; transport.PeerID(signer) != peer {
		return fmt.Errorf("freshness statement has signer %d, expected its sender %d", signer, peer)
	}
	for _, open := range c.collections {
		if open.digest == received.digest && open.isAwaited[peer] {
			delete(open.isAwaited, peer)
			open.unsentStatements = append(open.unsentStatements, received.statements[0])
		}
	}
	return nil
}

// Advance sends the due queries and responses, and returns the time at which it must be called again.
func (c *Collector) Advance(now time.Duration) time.Duration {
	if len(c.waitingPeers) != 0 && now >= c.startAt {
		c.startCollection(now)
	}
	deadline := noDeadline
	if len(c.waitingPeers) != 0 {
		deadline = c.startAt
	}
	c.collections = slices.DeleteFunc(c.collections, func(open *collection) bool {
		switch {
		case len(open.unsentStatements) == 0:
		case now >= open.respondAt || len(open.isAwaited) == 0:
			c.sendResponse(now, open)
		default:
			deadline = min(deadline, open.respondAt)
		}
		return len(open.isAwaited) == 0 || now >= open.expiresAt
	})
	return deadline
}

func (c *Collector) startCollection(now time.Duration) {
	count := min(len(c.waitingPeers), maxNonceCount)
	started := &collection{
		peers: slices.Clone(c.waitingPeers[:count]), nonces: slices.Clone(c.waitingNonces[:count]), expiresAt: now + MaxAge,
		isAwaited: map[transport.PeerID]bool{}, respondAt: now + firstResponseDelay, responseDelay: firstResponseDelay,
	}
	c.waitingPeers, c.waitingNonces = slices.Delete(c.waitingPeers, 0, count), slices.Delete(c.waitingNonces, 0, count)
	started.digest = computeDigest(started.nonces)
	started.unsentStatements = c.signStatement(started.digest)
	c.collections, c.startAt = append(c.collections, started), now+c.config.getInterval()

	query := (&message{kind: KindQuery, isReadIndex: c.config.isReadIndex, digest: started.digest}).encodeMessage()
	validators := c.config.Network.Validators
	var queriedWeight chain.Weight
	for _, index := range c.random.Perm(validators.Len()) {
		if !c.config.isReadIndex && 2*queriedWeight > validators.TotalWeight && len(started.isAwaited) >= minQueryCount {
			return
		}
		if peer := transport.PeerID(index); c.config.isConnected(peer) && !c.config.lacksSupport(peer) {
			started.isAwaited[peer], queriedWeight = true, queriedWeight+validators.Weights[index]
			c.config.Transport.Send(peer, transport.LaneLive, query)
		}
	}
}

func (c *Collector) sendResponse(now time.Duration, open *collection) {
	response := &message{kind: KindResponse, isReadIndex: c.config.isReadIndex, nonces: open.nonces, statements: open.unsentStatements}
	encoded := response.encodeMessage()
	for _, peer := range open.peers {
		if peer == c.config.Self {
			c.handleOwnResponse(response)
		} else {
			c.config.Transport.Send(peer, transport.LaneLive, encoded)
		}
	}
	open.responseDelay *= 2
	open.unsentStatements, open.respondAt = nil, now+open.responseDelay
}
