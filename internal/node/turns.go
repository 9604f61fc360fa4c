package node

import (
	"sync"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/membership"
	"github.com/bulrush-network/bulrush/internal/consensus/schedule"
	"github.com/bulrush-network/bulrush/internal/replica/application"
)

// turnCounter counts each validator's blocks and missed turns in the blocks that the application executes.
type turnCounter struct {
	application.Application
	network *chain.Network

	// Only Execute uses these. previous is the last executed block, and eraEnd the last one that ended an era, or nil.
	previous, eraEnd *chain.Block
	schedule         *schedule.Schedule

	mutex sync.Mutex
	// The counts are by name, so they outlast a change of key.
	blockCounts, missedCounts map[string]uint64
}

func newTurnCounter(wrapped application.Application, network *chain.Network, latest *chain.Checkpoint) *turnCounter {
	counter := &turnCounter{Application: wrapped, network: network, blockCounts: map[string]uint64{}, missedCounts: map[string]uint64{}}
	if latest != nil {
		counter.eraEnd = latest.Block
	}
	return counter
}

// Execute implements application.Executor.
func (c *turnCounter) Execute(block *chain.Block, payload application.Payload) (chain.Commit, []byte, error) {
	c.addBlock(block)
	return c.Application.Execute(block, payload)
}

func (c *turnCounter) addBlock(block *chain.Block) {
	network := c.network.GetLatest().FindByEra(block.Era)
	// After a start or a restore, the rounds before the first block are unknown.
	firstRound := block.Round
	if c.previous != nil && c.previous.Height+1 == block.Height {
		if firstRound = 1; c.previous.Era == block.Era {
			firstRound = c.previous.Round + 1
		}
	}
	if c.previous == nil || c.previous.Era != block.Era {
		c.schedule = nil
		if block.Era == 0 {
			c.schedule = schedule.New(network, network.GetEraStart(nil))
		} else if c.eraEnd != nil && c.eraEnd.Era+1 == block.Era {
			c.schedule = schedule.New(network, &chain.EraStart{Era: block.Era, Standings: c.eraEnd.NextStandings, Rules: block.Rules})
		}
	}
	if c.previous = block; block.IsLastOfEra() {
		c.eraEnd = block
	}
	members := membership.GetState(network).Members
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.blockCounts[members[block.Proposer].Name]++
	for round := firstRound; c.schedule != nil && round <= block.Round; round++ {
		if leaders := c.schedule.GetLeaders(round); len(leaders) != 0 && (round < block.Round || leaders[0] != block.Proposer) {
			c.missedCounts[members[leaders[0]].Name]++
		}
	}
}

func (c *turnCounter) getCounts(name string) (blockCount, missedCount uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.blockCounts[name], c.missedCounts[name]
}
