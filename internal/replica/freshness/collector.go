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
	// collectionLifetime is the time for which a collection waits for statements.
	collectionLifetime = 10 * time.Second
	// firstResponseDelay is the wait for further statements before a response. It doubles with each response.
	firstResponseDelay = 50 * time.Millisecond
)

// Collector signs a validator's statements, and collects those of others for its peers. It does not verify them.
type Collector struct {
	config Config
	random *rand.Rand
	// waiting is for a collection that starts at startAt or later.
	waiting     nonceQueue
	startAt     time.Duration
	collections []*collection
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

func newCollector(config Config, handleOwnResponse func(*message)) *Collector {
	return &Collector{
		config: config, random: rand.New(rand.NewPCG(config.Seed, 1)), handleOwnResponse: handleOwnResponse,
		queryAllowedAt: make([]time.Duration, config.Network.Validators.Len()),
	}
}

// handleMessage takes a KindRequest, KindQuery or KindStatement. An error is the fault of peer.
func (c *Collector) handleMessage(now time.Duration, peer transport.PeerID, received *message) error {
	switch {
	case received.kind == KindRequest:
		c.waiting.addNonce(peer, received.nonces[0])
	case int(peer) >= len(c.queryAllowedAt):
	case received.kind == KindQuery:
		c.handleQuery(now, peer, received.digest)
	case received.kind == KindStatement:
		return c.handleStatement(peer, received)
	}
	return nil
}

func (c *Collector) handleQuery(now time.Duration, peer transport.PeerID, digest chain.Hash) {
	if now < c.queryAllowedAt[peer] {
		return
	}
	interval := c.config.getInterval()
	c.queryAllowedAt[peer] = max(c.queryAllowedAt[peer], now-interval) + interval
	if signed := c.signStatement(digest); signed != nil {
		response := message{kind: KindStatement, digest: digest, statements: signed}
		c.config.Transport.Send(peer, transport.LaneLive, response.encodeMessage())
	}
}

// signStatement returns one statement, or none if the validator may state no position.
func (c *Collector) signStatement(digest chain.Hash) []statement {
	position, mayState := c.config.FindPosition()
	if !mayState {
		return nil
	}
	signed := statement{signer: chain.ValidatorIndex(c.config.Self), Position: position}
	signed.signature = c.config.Signer.Sign(signed.buildSigningMessage(c.config.Network, digest))
	return []statement{signed}
}

func (c *Collector) handleStatement(peer transport.PeerID, received *message) error {
	if signer := received.statements[0].signer; transport.PeerID(signer) != peer {
		return fmt.Errorf("read index statement has signer %d, expected its sender %d", signer, peer)
	}
	for _, open := range c.collections {
		if open.digest == received.digest && open.isAwaited[peer] {
			delete(open.isAwaited, peer)
			open.unsentStatements = append(open.unsentStatements, received.statements[0])
		}
	}
	return nil
}

// advanceCollections sends the due queries and responses, and returns the time at which it must be called again.
func (c *Collector) advanceCollections(now time.Duration) time.Duration {
	if !c.waiting.isEmpty() && now >= c.startAt {
		c.startCollection(now)
	}
	deadline := noDeadline
	if !c.waiting.isEmpty() {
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
	started := &collection{
		expiresAt: now + collectionLifetime, isAwaited: map[transport.PeerID]bool{}, respondAt: now + firstResponseDelay, responseDelay: firstResponseDelay,
	}
	started.peers, started.nonces = c.waiting.takeNonces(maxNonceCount)
	started.digest = computeDigest(started.nonces)
	started.unsentStatements = c.signStatement(started.digest)
	c.collections, c.startAt = append(c.collections, started), now+c.config.getInterval()

	query := (&message{kind: KindQuery, digest: started.digest}).encodeMessage()
	for _, index := range c.random.Perm(c.config.Network.Validators.Len()) {
		if peer := transport.PeerID(index); c.config.isConnected(peer) && !c.config.IsStandbyAt(peer) {
			started.isAwaited[peer] = true
			c.config.Transport.Send(peer, transport.LaneLive, query)
		}
	}
}

func (c *Collector) sendResponse(now time.Duration, open *collection) {
	response := &message{kind: KindResponse, nonces: open.nonces, statements: open.unsentStatements}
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
