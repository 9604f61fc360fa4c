package sim

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
	"github.com/bulrush-network/bulrush/internal/replica/application"
	"github.com/bulrush-network/bulrush/internal/testing/testkit"
)

const (
	meanStall = 30 * time.Millisecond
	// With stolenShareExponent, a sixth of the cores lose over half of Costs.MaxStolenPercent.
	stolenShareExponent = 4
	minStolenShare      = 0.005
)

// Costs is the CPU time that honest nodes spend. The zero value makes computation free.
// Attackers always compute for free.
type Costs struct {
	// NodesPerCore is the number of honest nodes that share one core.
	NodesPerCore int
	// MaxSlowdownPercent is the additional CPU time on the slowest core. Each core draws its own.
	MaxSlowdownPercent int
	// MaxStolenPercent is the share of the time for which the host stalls the worst core. Most cores lose far less.
	MaxStolenPercent int
	// Step is charged for each call of Advance, and Sync for each one that signs.
	Step, Sync time.Duration
	// SentPacket and ReceivedPacket are charged for the messages that one step sends to one peer.
	// SentPacket includes the acknowledgment.
	SentPacket, ReceivedPacket time.Duration
	// SentKiB and ReceivedKiB are charged for the bytes of messages.
	SentKiB, ReceivedKiB time.Duration
	// SignatureBatch is charged for each call of the verifier. Signature is charged for each of
	// its checks, and includes the DAG and finality work for one unit.
	SignatureBatch, Signature time.Duration
	// PayloadKiB covers the validation, execution and storage of a payload.
	PayloadKiB time.Duration
}

// GetTestbedCosts returns the costs of five validators on a virtual machine with one core
// (journal/decisions/simulator-costs.md).
func GetTestbedCosts() Costs {
	return Costs{
		NodesPerCore: 5, MaxSlowdownPercent: 60,
		Step: 30 * time.Microsecond, Sync: 400 * time.Microsecond,
		SentPacket: 260 * time.Microsecond, ReceivedPacket: 120 * time.Microsecond,
		SentKiB: 7 * time.Microsecond, ReceivedKiB: 5 * time.Microsecond,
		SignatureBatch: 45 * time.Microsecond, Signature: 7 * time.Microsecond,
		PayloadKiB: 42 * time.Microsecond,
	}
}

// processor is one core. It runs the steps of its nodes one at a time and to completion, in order
// of arrival, except that a more urgent node runs first, as its raised priority lets it.
type processor struct {
	// costPercent scales all costs.
	costPercent time.Duration
	// freeAt is the time at which the charged work is done.
	freeAt time.Duration
	// runQueue holds the nodes whose step is due while the core is busy.
	runQueue []*node
}

// assignProcessors gives each honest node a core, if the scenario has costs.
func (r *run) assignProcessors() {
	costs := &r.scenario.Costs
	if costs.NodesPerCore == 0 {
		return
	}
	honest := slices.DeleteFunc(slices.Clone(r.nodes), func(n *node) bool { return !n.isHonest() })
	for sharing := range slices.Chunk(honest, costs.NodesPerCore) {
		core := &processor{costPercent: time.Duration(100 + r.random.IntN(costs.MaxSlowdownPercent+1))}
		for _, subject := range sharing {
			subject.processor = core
		}
		if costs.MaxStolenPercent != 0 {
			stolenShare := math.Pow(r.random.Float64(), stolenShareExponent) * float64(costs.MaxStolenPercent) / 100
			r.scheduleStall(core, time.Duration(float64(meanStall)/max(stolenShare, minStolenShare)))
		}
	}
}

// scheduleStall stalls core for exponentially distributed times, on average once per meanInterval.
func (r *run) scheduleStall(core *processor, meanInterval time.Duration) {
	r.scheduleAction(r.now+time.Duration(r.random.ExpFloat64()*float64(meanInterval)), func() {
		core.freeAt = max(core.freeAt, r.now) + time.Duration(r.random.ExpFloat64()*float64(meanStall))
		r.scheduleStall(core, meanInterval)
	})
}

// chargeCPU occupies the node's core for cost.
func (n *node) chargeCPU(cost time.Duration) {
	if core := n.processor; core != nil {
		cost = cost * core.costPercent / 100
		core.freeAt = max(core.freeAt, n.run.now) + cost
		n.run.result.CPUTime += cost
	}
}

// getCompletionTime returns the time at which the work charged so far is done.
func (n *node) getCompletionTime() time.Duration {
	if n.processor == nil {
		return n.run.now
	}
	return max(n.run.now, n.processor.freeAt)
}

// requestStep runs the node's step now, or queues it while the core is busy.
func (n *node) requestStep() {
	core := n.processor
	if core == nil || (core.freeAt <= n.run.now && len(core.runQueue) == 0) {
		n.runStep()
		return
	}
	if len(core.runQueue) == 0 {
		n.run.scheduleDispatch(core)
	}
	if !slices.Contains(core.runQueue, n) {
		core.runQueue = append(core.runQueue, n)
	}
}

// scheduleDispatch runs the next step of the run queue when the core is free.
func (r *run) scheduleDispatch(core *processor) {
	r.scheduleAction(core.freeAt, func() {
		next := slices.MaxFunc(core.runQueue, func(first, second *node) int { return cmp.Compare(first.getUrgency(), second.getUrgency()) })
		core.runQueue = slices.DeleteFunc(core.runQueue, func(queued *node) bool { return queued == next })
		next.runStep()
		if len(core.runQueue) != 0 {
			r.scheduleDispatch(core)
		}
	})
}

func (n *node) getUrgency() consensus.Urgency {
	if !n.isRunning() {
		return consensus.UrgencyNone
	}
	return n.replica.GetUrgency()
}

func scaleByKiB(costPerKiB time.Duration, byteCount int) time.Duration {
	return costPerKiB * time.Duration(byteCount) >> 10
}

// packetState recognizes the messages of one connection that share a packet.
type packetState struct {
	// sentAt is the time of the last step that sent to the peer.
	sentAt time.Duration
	// receivedSentAt is the sentAt of the last message from the peer, and readAt the end of its cost.
	receivedSentAt, readAt time.Duration
}

// chargeSend charges one packet for all messages of a step to peer, because the transport writes once per flush.
func (n *node) chargeSend(peer transport.PeerID, byteCount int) {
	costs, packets := &n.run.scenario.Costs, &n.links[peer].packets
	if packets.sentAt != n.run.now {
		n.chargeCPU(costs.SentPacket)
	}
	packets.sentAt = n.run.now
	n.chargeCPU(scaleByKiB(costs.SentKiB, byteCount))
}

// chargeReceipt charges no packet for a message that one read gets together with the one before it.
func (n *node) chargeReceipt(delivery *event) {
	costs, packets := &n.run.scenario.Costs, &n.links[delivery.sender].packets
	if packets.receivedSentAt != delivery.sentAt && packets.readAt <= n.run.now {
		n.chargeCPU(costs.ReceivedPacket)
		packets.readAt = n.getCompletionTime()
	}
	packets.receivedSentAt = delivery.sentAt
	n.chargeCPU(scaleByKiB(costs.ReceivedKiB, len(delivery.message)))
}

// chargedVerifier charges its node for signature checks.
type chargedVerifier struct{ node *node }

// VerifyAll implements chain.Verifier.
func (v chargedVerifier) VerifyAll(checks []chain.SignatureCheck) bool {
	if len(checks) != 0 {
		costs := &v.node.run.scenario.Costs
		v.node.chargeCPU(costs.SignatureBatch + costs.Signature*time.Duration(len(checks)))
	}
	return testkit.Verifier{}.VerifyAll(checks)
}

// chargedApplication charges its node for each payload that it builds or validates.
type chargedApplication struct {
	*testkit.Application
	node *node
}

func (a chargedApplication) ValidatePayload(encoded []byte) (application.Payload, error) {
	a.node.chargeCPU(scaleByKiB(a.node.run.scenario.Costs.PayloadKiB, len(encoded)) * (precheckPercent + signaturePercent) / 100)
	return a.Application.ValidatePayload(encoded)
}

// These are the shares of Costs.PayloadKiB for decoding and for signatures. The rest is execution.
const precheckPercent, signaturePercent = 30, 45

func (a chargedApplication) PrecheckPayload(encoded []byte) (application.Payload, error) {
	a.node.chargeCPU(scaleByKiB(a.node.run.scenario.Costs.PayloadKiB, len(encoded)) * precheckPercent / 100)
	return a.Application.PrecheckPayload(encoded)
}

// chargeSpeculation charges the rest of the cost of a received block.
func (a chargedApplication) chargeSpeculation(block *chain.Block, payload application.Payload) {
	if block.Rules >= chain.RulesVersion1 && transport.PeerID(block.Proposer) != a.node.key && !a.IsSpeculated(block.ID) {
		cost := scaleByKiB(a.node.run.scenario.Costs.PayloadKiB, int(block.PayloadSize))
		verifiedCost := scaleByKiB(a.node.run.scenario.Costs.PayloadKiB, payload.(*testkit.Payload).VerifiedBytes)
		a.node.chargeCPU((cost*(100-precheckPercent) - verifiedCost*signaturePercent) / 100)
	}
}

func (a chargedApplication) BuildPayload(
	unexecuted []application.Payload, maxBytes int,
) (application.Payload, []transport.PeerID) {
	payload, invalidForwarders := a.Application.BuildPayload(unexecuted, maxBytes)
	a.node.chargeCPU(scaleByKiB(a.node.run.scenario.Costs.PayloadKiB, len(payload.GetBytes())))
	return payload, invalidForwarders
}
