package consensus

import (
	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/consensus/dag"
)

// maxDownsetSearches limits the work that false finalized blocks add to one detection.
const maxDownsetSearches = 2

// Evidence removes an equivocator from every level. A node that records it before it has detected a
// summit misses that summit, and a bare quorum needs up to seven new levels to replace it. So a node
// whose certificates have paused also searches the downsets of the units that name a higher finalized
// block and lack some of its evidence (journal/bugs/missed-summits.md).
type missedSummitState struct {
	// examinedUnitCount is the number of units, in acceptance order, that need no further search.
	examinedUnitCount int
	// searchedPanorama is that of the last search. Most confirmations of a round share one.
	searchedPanorama *dag.Panorama
}

// detectMissedSummits must follow the detection on the whole DAG.
func (c *Core) detectMissedSummits() {
	isRecovering := c.hasBackupFailed() || c.round > c.certifiedRound+1
	if !isRecovering || c.getUnsafeThreshold() >= chain.NetworkThreshold {
		return
	}
	units := c.graph.GetUnits()
	for searchCount := 0; c.examinedUnitCount < len(units) && searchCount < maxDownsetSearches; c.examinedUnitCount++ {
		unit := units[c.examinedUnitCount]
		if unit.Panorama != c.searchedPanorama && c.mayCiteMissedSummit(unit) {
			c.searchedPanorama = unit.Panorama
			c.addSummit(c.detector.DetectInDownset(unit, unit.Finalized, chain.NetworkThreshold))
			searchCount++
		}
	}
}

func (c *Core) mayCiteMissedSummit(unit *dag.Unit) bool {
	return unit.Panorama.GetFaultyWeight() < c.graph.GetFaultyWeight() && !c.graph.IsFaulty(unit.Creator) &&
		!c.detector.HasReturnedSummit(unit.Finalized, chain.NetworkThreshold)
}
