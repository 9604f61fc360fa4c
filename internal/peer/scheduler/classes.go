package scheduler

// Class is the priority of a response. A lower value has the higher priority.
type Class uint8

const (
	// ClassControl is for small responses that a quorum waits for.
	ClassControl Class = iota
	// ClassFetch is for the units, payloads and checkpoints that a running validator lacks.
	ClassFetch
	// ClassStoredPayload is for the payloads that must be read from the disk, on the catch-up
	// server's goroutine. It is charged to the token buckets of ClassFetch.
	ClassStoredPayload
	// ClassCatchUp is for certified blocks and snapshots.
	ClassCatchUp
	// ClassBacklog is for old blocks. Executing them costs far more than sending them, and its lower rate
	// spreads that work when many validators return together (journal/decisions/slow-links.md).
	ClassBacklog
	// ClassCount is the number of classes.
	ClassCount
)

// String returns the name of the class in metrics.
func (c Class) String() string { return classLimits[c].name }

// limits holds the tuning of one class. Costs and rates are in bytes.
type limits struct {
	name string
	// bytesPerSecond limits all peers together.
	bytesPerSecond int64
	// networkBytesPerSecond, unless it is 0, is divided among the validators, because requests spread over all of
	// them. It lowers bytesPerSecond, at most to maxResponseBytes.
	networkBytesPerSecond int64
	// A peer's rate is its share of bytesPerSecond, and at least minPeerBytesPerSecond.
	minPeerBytesPerSecond int64
	// The rate of the class is at least chainRateFactor times that of the chain, and the peers' shares rise with it.
	// With allowsSolePeer, each peer may use all of that, so that an observer with one peer gains on the chain.
	chainRateFactor int64
	allowsSolePeer  bool
	// A peer can save its rate for a second, or for longer up to minPeerBurstBytes.
	minPeerBurstBytes int64
	// spareBytesPerSecond and spareBurstBytes describe a bucket that pays for peers that have used up their own.
	// It lets a node that alone holds some data pass it on quickly.
	spareBytesPerSecond, spareBurstBytes int64
	// requestCost is charged for each response, beside its bytes.
	requestCost int
	// minResponseBytes and maxResponseBytes bound the size that a builder is offered.
	minResponseBytes, maxResponseBytes int
	// maxUnsentBytes is the window of the uplink: no response is built while the recent responses
	// of this class and of the higher ones have more unsent bytes. It must not grow as the
	// priority falls, so that a class waits whenever a higher one does.
	maxUnsentBytes int
	// maxPeerUnsentBytes is the same for all messages to one peer.
	maxPeerUnsentBytes int
}

var classLimits = [ClassCount]limits{
	ClassControl: {
		name: "control", bytesPerSecond: 2 << 20,
		minPeerBytesPerSecond: 8 << 10, minPeerBurstBytes: 96 << 10,
		requestCost: 2 << 10, minResponseBytes: 8 << 10, maxResponseBytes: 32 << 10,
		maxUnsentBytes: 1 << 20, maxPeerUnsentBytes: 8 << 20,
	},
	ClassFetch:         buildFetchLimits("fetch"),
	ClassStoredPayload: buildFetchLimits("stored_payload"),
	ClassCatchUp: {
		name: "catch_up", bytesPerSecond: 64 << 20, networkBytesPerSecond: 512 << 20, chainRateFactor: 2, allowsSolePeer: true,
		minPeerBytesPerSecond: 2 << 20, minPeerBurstBytes: 2 << 20,
		requestCost: 8 << 10, minResponseBytes: 64 << 10, maxResponseBytes: 512 << 10,
		maxUnsentBytes: 512 << 10, maxPeerUnsentBytes: 512 << 10,
	},
	ClassBacklog: {
		name: "backlog", bytesPerSecond: 64 << 20, networkBytesPerSecond: 384 << 20, chainRateFactor: 2, allowsSolePeer: true,
		minPeerBytesPerSecond: 2 << 20, minPeerBurstBytes: 2 << 20,
		requestCost: 8 << 10, minResponseBytes: 64 << 10, maxResponseBytes: 256 << 10,
		maxUnsentBytes: 512 << 10, maxPeerUnsentBytes: 512 << 10,
	},
}

// buildFetchLimits follows the chain, because a validator that has missed a few rounds fetches every payload until it is current.
func buildFetchLimits(name string) limits {
	return limits{
		name: name, bytesPerSecond: 4 << 20, chainRateFactor: 4, spareBytesPerSecond: 256 << 10, spareBurstBytes: 2 << 20,
		minPeerBytesPerSecond: 8 << 10, minPeerBurstBytes: 160 << 10,
		requestCost: 4 << 10, minResponseBytes: 64 << 10, maxResponseBytes: 256 << 10,
		maxUnsentBytes: 512 << 10, maxPeerUnsentBytes: 512 << 10,
	}
}

func (l *limits) computeRate(validatorCount int) int64 {
	if l.networkBytesPerSecond == 0 {
		return l.bytesPerSecond
	}
	return min(l.bytesPerSecond, max(l.networkBytesPerSecond/int64(validatorCount), int64(l.maxResponseBytes)))
}
