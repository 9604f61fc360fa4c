// Package api defines what a node offers to clients, as plain Go types.
// Package rpc serves a Backend over the network, and package client returns
// the same types to its callers.
package api

import (
	"context"
	"iter"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/payments/transfer"
)

// Backend is everything that the client API needs from a node. All methods are
// safe for concurrent use. The caller has validated thresholds, timeouts and
// counts against the limits of this package.
type Backend interface {
	DataBackend
	NodeBackend
}

// HeightStatus says what a node's final heights tell about the end of the finalized order.
type HeightStatus uint8

const (
	// HeightCurrent is the status of a node that follows the chain.
	HeightCurrent HeightStatus = iota
	// HeightStale means that the order may continue far above the heights.
	HeightStale
	// HeightUnknown means that the heights may be below those that the node itself has reported.
	HeightUnknown
)

// DataBackend accepts transfers and reads finalized data. A node that must not
// respond yet returns an *UnavailableError from the read methods.
type DataBackend interface {
	// Submit checks and admits the request's transfers and returns without waiting
	// for finality. It passes exactly one Result per transfer to deliver, as soon
	// as it is known and in as few calls as possible: refusals at once, final and expired
	// results once per block, unknown at the timeout. Once ctx is done the remaining
	// results may be omitted, but admitted transfers stay in the pool.
	//
	// deliver may be called from any goroutine, concurrently, and before Submit
	// returns. It never blocks, and it copies the slice but not the inclusions.
	Submit(ctx context.Context, request *SubmitRequest, deliver func([]Result))
	// LookupTransfer returns a final result if the transfer is final at threshold,
	// an unknown result with ReasonPending if it is in the pool or not yet final at
	// threshold, and otherwise ErrNotFound. It does not wait.
	LookupTransfer(ctx context.Context, id chain.Hash, threshold chain.Percent, withInclusion bool) (Result, error)
	// ReadExpiryProofs waits until blocks that are final at threshold have sealed all keys, and
	// returns one proof for each. It returns a *PrunedError if the node does not hold one of the seals.
	ReadExpiryProofs(ctx context.Context, keys []transfer.Key, threshold chain.Percent) ([]ExpiryProof, error)
	// GetAccount returns the account at the latest reportable height. An address
	// that has no account yields a zero balance, not an error.
	GetAccount(ctx context.Context, address chain.PublicKey) (Account, error)
	// ProveAccount is GetAccount with a proof. Its CommitHeight is the height of the state.
	ProveAccount(ctx context.Context, address chain.PublicKey) (AccountProof, error)
	// ProveEnclosingStates proves address in the nearest provable states at or below and at or above
	// height, which must be final. earlier is zero if there is none. Heights above 0 take an archive.
	ProveEnclosingStates(ctx context.Context, address chain.PublicKey, height chain.Height) (earlier, later AccountProof, err error)
	// FindStateSamples returns the sampled states of address that enclose height and are nearer
	// to it than those of ProveEnclosingStates. Each is zero if there is none.
	FindStateSamples(ctx context.Context, address chain.PublicKey, height chain.Height) (earlier, later AccountProof, err error)
	// WaitForNewBlocks returns once the node holds every transfer that was final at the call.
	// A node that cannot show that returns an *UnavailableError.
	WaitForNewBlocks(ctx context.Context) error
	// ListAccountTransfers returns one page of the finalized transfers that an
	// account sent or received, oldest first. A node without that index returns an
	// error that wraps ErrUnsupported.
	ListAccountTransfers(ctx context.Context, request HistoryRequest) (HistoryPage, error)
	// ListActiveHeights returns, in ascending order, the first limit heights from first through last that may have an entry
	// of one of addresses. They include each height that the node has lost. last must be final.
	ListActiveHeights(ctx context.Context, addresses []chain.PublicKey, first, last chain.Height, limit int) []chain.Height

	// GetOwnThreshold returns the threshold of reads that name none: the node's, or after a halt at most that of the last block.
	GetOwnThreshold() chain.Percent
	// GetFinalHeight returns the highest block that is final at threshold, from the node's anchor.
	GetFinalHeight(threshold chain.Percent) chain.Height
	// GetFinalHeightForCaller is GetFinalHeight, but depends on VerifiesProofs(ctx), as all other methods with a threshold do.
	GetFinalHeightForCaller(ctx context.Context, threshold chain.Percent) chain.Height
	// WaitForHeightStatus qualifies the later results of GetFinalHeight. It waits for a few seconds at
	// most, after a start. A node that has lost data returns an *UnavailableError until it has caught up.
	WaitForHeightStatus(ctx context.Context, threshold chain.Percent) (HeightStatus, error)
	// WaitUntilFinal returns once height is final at threshold, or with ctx's error.
	WaitUntilFinal(ctx context.Context, height chain.Height, threshold chain.Percent) error
	// ReadBlock returns the block at height, which is at least 1. It returns
	// ErrNotFound if the block is not final at threshold and a *PrunedError if it
	// is deleted. Entry.Transfer is set only if withTransfers is.
	ReadBlock(ctx context.Context, height chain.Height, threshold chain.Percent, withTransfers bool) (*Block, error)
	// ReadBlockHeader is ReadBlock without Block.Entries. It does not decode the payload.
	ReadBlockHeader(ctx context.Context, height chain.Height, threshold chain.Percent) (*Block, error)
	// WaitForCommitChain waits for the nearest certificate at or above height with
	// at least threshold and returns it with the commits from height up to it.
	// Height 0 selects the latest such certificate, with no further commits. It
	// returns a *PrunedError if height is deleted, and ErrNotFound if more than
	// MaxCommitChainLength commits would be needed. If acceptsSummit is set and height
	// is not 0, it prefers the result of FindSummitChain, and returns a later summit
	// proof if no certificate has the threshold. The block of a summit proof may not be final at this node yet.
	WaitForCommitChain(
		ctx context.Context, height chain.Height, threshold chain.Percent, acceptsSummit bool,
	) (*CommitChain, error)
	// FindSummitChain returns the commits from height up to the nearest summit proof with at least
	// threshold, or nil. Only recent blocks have one. It does not wait or read files.
	FindSummitChain(height chain.Height, threshold chain.Percent) *CommitChain
	// FollowCollectedProofs yields, until ctx ends, the summit proofs of the network threshold that this node
	// has before any other. Their blocks are not final at this node yet. A slow consumer misses some.
	FollowCollectedProofs(ctx context.Context) iter.Seq[*CommitChain]
}

// NodeBackend describes the node itself. It responds in every state.
type NodeBackend interface {
	MembershipBackend
	// GetStatus returns the node's state and progress.
	GetStatus() NodeStatus
	// ListPeers returns every other validator, connected or not, and then the connected observers.
	ListPeers() []Peer
	// ListEvidence returns one record per equivocating key, retired ones included, in ascending order of validator index.
	ListEvidence() []*chain.Evidence
	// GetGenesis returns the contents of the genesis file. The caller must not modify them.
	GetGenesis() []byte
}
