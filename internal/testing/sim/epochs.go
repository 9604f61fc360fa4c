package sim

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/membership"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
	"github.com/bulrush-network/bulrush/internal/replica"
	"github.com/bulrush-network/bulrush/internal/storage/epochstore"
	"github.com/bulrush-network/bulrush/internal/testing/testkit"
)

// epochRecord is what a run knows about the epochs of its chain.
type epochRecord struct {
	// latest is the highest epoch that an honest node has entered.
	latest *chain.Network
	// keyHolders has the machine of each consensus key, without second homes.
	keyHolders map[chain.PublicKey]*node
}

// epochView is the epoch of one process, as its transport knows it.
type epochView struct {
	epochs *epochstore.Store
	view   *chain.Network
	// indexes has, by machine, the index of its key in view, or -1.
	indexes []int
}

// findHolder returns the machine that has the key at validator in network, or nil at a vacant index.
func (r *run) findHolder(network *chain.Network, validator chain.ValidatorIndex) *node {
	return r.keyHolders[network.Validators.Keys[validator]]
}

// getOriginal returns the node, or the one whose key it shares.
func (n *node) getOriginal() *node {
	if n.spec.SecondHomeOf != nil {
		return n.run.nodes[*n.spec.SecondHomeOf]
	}
	return n
}

// openEpochs loads the node's epochs, and selects its key as a home does: the latest that is or was in the set.
func (n *node) openEpochs() (err error) {
	if n.epochs, err = epochstore.Open(n.disk, epochDirectory, n.run.network, testkit.Verifier{}); err != nil {
		return err
	}
	network := n.epochs.GetNetwork()
	n.signer = n.selectSigner(network)
	n.setView(network)
	return nil
}

// selectSigner returns the latest key of the node that is or was in the set of network, or else its first one.
func (n *node) selectSigner(network *chain.Network) *testkit.Signer {
	selected := n.getOriginal().signers[0]
	for _, signer := range n.getOriginal().signers {
		if _, found := network.Validators.FindIndex(signer.PublicKey); found || membership.GetState(network).IsRetired(signer.PublicKey) {
			selected = signer
		}
	}
	return selected
}

func (n *node) hasKeyIn(network *chain.Network) bool {
	return slices.ContainsFunc(network.Validators.Keys, func(key chain.PublicKey) bool { return n.run.keyHolders[key] == n.getOriginal() })
}

// setView closes the connections of the keys that have left the set, and forgets what the checks know of them.
func (n *node) setView(network *chain.Network) {
	previous, count := cmp.Or(n.view, network), network.Validators.Len()
	for _, remote := range n.run.nodes {
		if index := n.indexes[remote.id]; index >= 0 && !network.KeepsKey(previous, chain.ValidatorIndex(index)) {
			n.links[remote.id].isBlocked = false
			if !n.links[remote.id].isObserver {
				n.run.closeConnection(n, remote, 0)
			}
		}
	}
	n.view, n.indexes = network, slices.Repeat([]int{-1}, len(n.run.nodes))
	n.leaseHolders = append(n.leaseHolders, make([]transport.Identity, max(0, count-len(n.leaseHolders)))...)[:count]
	n.validatorNodes = append(n.validatorNodes, make([]*node, max(0, count-len(n.validatorNodes)))...)[:count]
	for index := range chain.ValidatorIndex(count) {
		holder := n.run.findHolder(network, index)
		if held := n.validatorNodes[index]; held == nil || held.getOriginal() != holder {
			n.validatorNodes[index] = holder
		}
		if holder != nil {
			n.indexes[holder.id] = int(index)
		}
	}
	for _, home := range n.run.sharedKeyNodes {
		n.indexes[home.id] = n.indexes[home.getOriginal().id]
	}
	n.key = n.getObserverID(n)
	index, isValidator := network.Validators.FindIndex(n.signer.PublicKey)
	if n.hasValidatorKey = isValidator; isValidator {
		n.key = transport.PeerID(index)
	}
	isRetired := func(validator chain.ValidatorIndex) bool { return !n.evidenceRecords[validator].AppliesIn(network) }
	n.knownEvidence = slices.DeleteFunc(n.knownEvidence, isRetired)
	if n.isRunning() {
		n.evidence = slices.DeleteFunc(n.evidence, isRetired)
	}
	n.run.recordEpoch(n)
}

// recordEpoch checks that the node's epoch is on the one chain of epochs, and extends that.
func (r *run) recordEpoch(subject *node) {
	if !subject.isHonest() {
		return
	}
	// A node without a quorum of one set can have one of the next.
	r.noteTopologyChange()
	earlier, later := subject.view, r.latest
	if earlier.Epoch > later.Epoch {
		earlier, later, r.latest = later, earlier, earlier
		r.safeThreshold = max(r.safeThreshold, r.computeHostilePercent(r.latest)+1)
		r.result.Epoch = r.latest.Epoch
	}
	if r.safeThreshold <= chain.NetworkThreshold && later.FindByHeight(earlier.FirstHeight).GetEpochHash() != earlier.GetEpochHash() {
		subject.recordViolation(CheckOrder, "its epoch %d is not on the chain of another node", subject.view.Epoch)
	}
}

// getThresholdLimit returns the highest threshold that the node's transitions allow for a client of the genesis.
func (n *node) getThresholdLimit() chain.Percent {
	return n.epochs.GetHistory().GetThresholdLimit(n.view.Epoch)
}

func (r *run) computeHostilePercent(network *chain.Network) chain.Percent {
	var hostileWeight chain.Weight
	for index, weight := range network.Validators.Weights {
		if weight != 0 && !r.findHolder(network, chain.ValidatorIndex(index)).isHonest() {
			hostileWeight += weight
		}
	}
	return network.Validators.ToPercent(hostileWeight)
}

// SetNetwork implements transport.Connections.
func (e endpoint) SetNetwork(network *chain.Network) {
	e.setView(network)
	for _, remote := range e.run.nodes {
		if e.links[remote.id].connectionID == 0 {
			e.run.scheduleDial(e.node, remote)
		}
	}
}

// knowsKeyOf reports whether the process on remote runs as a validator with a key that the node expects.
func (n *node) knowsKeyOf(remote *node) bool {
	index := n.indexes[remote.id]
	return index >= 0 && remote.isValidator() && n.view.Validators.Keys[index] == remote.signer.PublicKey
}

// authenticatesPair reports whether a dial between the two processes gives a connection, as in package mesh.
// Otherwise the one in the earlier epoch gets the later epochs, if it knows the address of the other.
func (r *run) authenticatesPair(first, second *node) bool {
	if len(r.scenario.Changes) == 0 {
		return true
	}
	if first.hasUpstreams() || second.hasUpstreams() {
		return first.authenticatesUpstream(second) || second.authenticatesUpstream(first)
	}
	if first.view.Epoch > second.view.Epoch {
		first, second = second, first
	}
	switch isLevel := first.view.Epoch == second.view.Epoch; {
	case first.knowsKeyOf(second) && (second.knowsKeyOf(first) || (isLevel && !first.isValidator())):
		return true
	case !second.isValidator():
		return second.knowsKeyOf(first)
	case !isLevel && first.indexes[second.id] >= 0 && second.isHonest():
		r.result.EpochOfferCount++
		first.handleMessage(transport.PeerID(first.indexes[second.id]), replica.EncodeEpochs(second.epochs, first.view.Epoch))
	}
	return false
}

// restartAfterRoleChange does what package node does for replica.ErrRoleChanged, and reports whether err is that.
func (n *node) restartAfterRoleChange(err error) bool {
	if !errors.Is(err, replica.ErrRoleChanged) {
		return false
	}
	n.run.result.RoleChangeCount++
	n.stopProcess(false)
	if fault := n.diskFault; fault != nil && fault.failsDiskOperation() {
		// The stop has disarmed the disk.
		fault.injectDiskError(n)
	}
	n.run.scheduleAction(n.run.now+roleChangeDelay, n.startProcess)
	return true
}

// roleChangeDelay is the time that a node takes to close and open its stores.
const roleChangeDelay = 50 * time.Millisecond

// singleEpochProcess ends at a change of the epoch. It is inside an attacker, which knows only one validator set.
type singleEpochProcess struct {
	honestProcess
	hasLeftEpoch func() bool
}

func (p singleEpochProcess) HandleMessage(now time.Duration, peer transport.PeerID, message []byte) error {
	return p.checkEpoch(p.honestProcess.HandleMessage(now, peer, message))
}

func (p singleEpochProcess) Advance(now time.Duration) (time.Duration, error) {
	deadline, err := p.honestProcess.Advance(now)
	return deadline, p.checkEpoch(err)
}

func (p singleEpochProcess) checkEpoch(err error) error {
	if err == nil && p.hasLeftEpoch() {
		return replica.ErrRoleChanged
	}
	return err
}
