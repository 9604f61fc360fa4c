package sim

import (
	"maps"
	"slices"

	"github.com/bulrush-network/bulrush/internal/replica"
	"github.com/bulrush-network/bulrush/internal/testing/memfs"
)

// AddSecondHome adds a machine with the key of validator, and returns its index. It is
// stopped until a FaultRunStandby, FaultRunCopy or FaultRunImage starts it.
func (s *Scenario) AddSecondHome(validator int) int {
	spec := s.Nodes[validator]
	spec.Weight, spec.SecondHomeOf = 0, &validator
	s.Nodes = append(s.Nodes, spec)
	return len(s.Nodes) - 1
}

// shareKey makes the node a second machine of original.
func (n *node) shareKey(original *node) {
	n.key, n.signer, n.downCount = original.key, original.signer, 1
	n.publishedUnits = original.publishedUnits
	for _, each := range []*node{original, n} {
		if !slices.Contains(n.run.sharedKeyNodes, each) {
			n.run.sharedKeyNodes = append(n.run.sharedKeyNodes, each)
		}
	}
}

// startSecondHome gives the machine the home that kind describes, and starts it.
func (n *node) startSecondHome(kind FaultKind) {
	original := n.getOriginal()
	switch kind {
	case FaultRunCopy:
		n.disk = original.disk.CopyFiles()
	case FaultRunImage:
		n.disk = original.disk.Clone()
	case FaultRunRecovered:
		n.disk = memfs.New(n.run.random.Uint64())
	default:
		n.disk = memfs.New(n.run.random.Uint64())
		if err := replica.Initialize(n.disk, logDirectory, n.run.network, n.signer.PublicKey); err != nil {
			n.recordViolation(CheckFatalError, "initialize a second home: %v", err)
		}
	}
	n.disk.SetCapacity(0)
	n.disk.Crash()
	n.forgetDurableState()
	n.downCount--
	n.startProcess()
}

// applySecondHomeFault starts the targets. The end of the fault stops a copy or an image for good.
func (f *activeFault) applySecondHomeFault() {
	for _, target := range f.targets {
		target.startSecondHome(f.Kind)
	}
	f.hasEffect = func() bool { return true }
	f.undo = func() {
		for _, target := range f.targets {
			if f.Kind != FaultRunStandby && f.Kind != FaultRunRecovered {
				target.downCount++
				target.stopProcess(false)
			}
		}
	}
}

// moveHome replaces the disk of the stopped node by a confirmed copy of its files. The copy continues the home under another id.
func (n *node) moveHome() {
	n.disk = n.disk.CopyFiles()
	n.memory = nil
	if err := replica.ConfirmMove(n.disk, logDirectory, n.getWallTime()); err != nil {
		n.recordViolation(CheckFatalError, "confirm a move: %v", err)
	}
	maps.DeleteFunc(n.run.signingHomes, func(_ signingRight, home signingHome) bool { return home.machine == n.id })
}

// listHomes returns the machines that have the node's key.
func (n *node) listHomes() []*node {
	return slices.DeleteFunc(slices.Clone(n.run.nodes), func(other *node) bool { return other.getOriginal() != n.getOriginal() })
}
