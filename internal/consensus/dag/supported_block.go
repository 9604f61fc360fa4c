package dag

import "github.com/bulrush-network/bulrush/internal/chain"

// FindSupportedBlock returns the highest block with the support of a majority among unit and the units that it cites.
//
// Every proof of a block has a quorum of units that see a quorum of support for it. So the result for the
// latest unit of each of those validators is that block or a descendant, whoever holds the proof.
func (d *DAG) FindSupportedBlock(unit *Unit) *Block {
	panorama := d.GetExactPanorama(unit)
	var supports []blockSupport
	for index, weight := range d.Validators.Weights {
		// A summit counts the unit itself, and the panorama has the creator's previous unit.
		if validator := chain.ValidatorIndex(index); validator == unit.Creator {
			supports = addSupport(supports, unit.Vote, weight)
		} else if cited := d.GetCited(panorama, validator); cited != nil {
			supports = addSupport(supports, cited.Vote, weight)
		}
	}
	return d.findMajorityBlock(supports, d.Validators.TotalWeight-panorama.faultyWeight)
}
