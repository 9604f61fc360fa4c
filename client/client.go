// Package client is the Go client of a Bulrush network.
//
// A Client submits transfers and reads finalized data through any number of
// nodes, none of which it trusts: it reports a transfer or block as final only
// after it has verified a proof against the genesis and the certified changes of the validators. It resends and fails over
// by itself, which is safe because a transfer is ordered at most once, until
// it has a proof that the transfer is final or expired.
//
// Retryable refusals and node status have no proof.
package client

import (
	"cmp"
	"crypto/tls"
	"fmt"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/types"
)

const (
	defaultRetryDelay  = 250 * time.Millisecond
	defaultMaxInFlight = 1 << 18
)

// Config configures a Client or an Inspector. A zero field selects its default.
type Config struct {
	// Nodes are API URLs such as https://example.org:7701. Connections are opened on first use.
	Nodes []string
	// Network is the trusted genesis. New requires it.
	Network *Network
	// TLSConfig applies to https URLs.
	TLSConfig *tls.Config
	// SkipProofs accepts a node's results, blocks and balances without verification. Set it only if every node is trusted.
	SkipProofs bool
	// MaxBlockAge is the age of the latest block, by this machine's clock, above which a read gives ErrStale. The default is 1 minute.
	MaxBlockAge time.Duration
	// FanOut is the number of nodes that receive each transfer at once. The default is 1.
	FanOut int
	// RetryDelay is the first delay after repeated refusals. It doubles up to 8 times that value. The default is 250 ms.
	RetryDelay time.Duration
	// MaxInFlight limits the transfers without a result; further ones are refused as overloaded. The default is 262144.
	MaxInFlight int
}

// Client is safe for concurrent use. Share one: it batches submissions, caches
// verified certificates and remembers faulty nodes.
type Client struct {
	*Inspector
	// network is the genesis, for the values that no change affects. See getLatestNetwork.
	network    *chain.Network
	epochs     *epochTracker
	verifier   chain.Verifier
	skipProofs bool
	commits    commitCache
	ancestry   ancestryCache
	chainClock chainClock
	histories  historyCache
	submitter  *submitter
}

// New returns a client without contacting any node.
func New(config Config) (*Client, error) {
	if config.FanOut < 0 || config.RetryDelay < 0 || config.MaxInFlight < 0 {
		return nil, fmt.Errorf("client configuration has FanOut %d, RetryDelay %s and MaxInFlight %d, expected no negative value", config.FanOut, config.RetryDelay, config.MaxInFlight)
	}
	inspector, err := NewInspector(config)
	if err != nil {
		return nil, err
	}
	inspector.transport.verifiesProofs = !config.SkipProofs
	return newClient(inspector, config)
}

func newClient(inspector *Inspector, config Config) (*Client, error) {
	history, err := importNetwork(config.Network)
	if err != nil {
		return nil, fmt.Errorf("client configuration: %w", err)
	}
	client := &Client{Inspector: inspector, network: history.GetGenesis(), verifier: history.GetVerifier(), skipProofs: config.SkipProofs}
	client.epochs = &epochTracker{history: history, isAnchorExplicit: config.Network.Anchor.isExplicit(), confirmedAt: types.NewTimestamp(config.Network.Anchor.ConfirmedAt)}
	client.ancestry.linkDistance, client.ancestry.descents = defaultLinkDistance, make(chan struct{}, 1)
	client.chainClock.window, client.submitter = config.Network.Parameters.GetExpiryWindow(), newSubmitter(client, config)
	return client, nil
}

// Close ends every open submission with ReasonCanceled and closes the connections.
func (c *Client) Close() {
	c.submitter.closeSubmitter()
	c.Inspector.Close()
}

// Stats are the counters and gauges of a Client.
type Stats struct {
	// InFlightCount is the number of transfers without a result.
	InFlightCount int
	// HedgedCount counts the copies sent because a result was late.
	HedgedCount uint64
	// ResentCount counts the copies sent after a refusal or a connection failure.
	ResentCount uint64
	// InvalidAnswerCount counts the responses that failed verification.
	InvalidAnswerCount uint64
	// CertificateCount counts the verified certificates.
	CertificateCount uint64
	// SummitProofCount counts the verified summit proofs.
	SummitProofCount uint64
	// EarlyResultCount counts the transfers that were proved final before their entry node reported them.
	EarlyResultCount uint64
	// AvoidedNodeCount is the number of nodes that are currently avoided.
	AvoidedNodeCount int
	// HedgeDelay is the current time after which a transfer is late.
	HedgeDelay time.Duration
}

// GetStats returns the current values.
func (c *Client) GetStats() Stats {
	c.submitter.mutex.Lock()
	defer c.submitter.mutex.Unlock()
	stats := c.submitter.stats
	stats.CertificateCount, stats.SummitProofCount = c.commits.certificateCount.Load(), c.commits.summitProofCount.Load()
	stats.InvalidAnswerCount, stats.AvoidedNodeCount, stats.HedgeDelay = c.nodes.invalidResponseCount.Load(), c.nodes.countAvoided(), c.submitter.hedging.delay
	return stats
}

func resolveThreshold(threshold Percent) (Percent, error) {
	if threshold > MaxThreshold {
		return 0, fmt.Errorf("threshold is %d, expected 1 to %d", threshold, MaxThreshold)
	}
	return cmp.Or(threshold, DefaultThreshold), nil
}
