package dag

import (
	"github.com/bulrush-network/bulrush/internal/chain"
)

// citedGroup is the weight of a panorama's cited units that have one body.
type citedGroup struct {
	*checkedBody
	weight chain.Weight
}

// citedGroups holds the groups of one panorama. The rules read only the bodies of
// cited units, and a pipelined round has about a tenth as many bodies as units.
type citedGroups struct {
	// owner is nil while groups is incomplete.
	owner  *Panorama
	groups []citedGroup
}

// resetGroups starts a traversal that passes each cited unit to addToGroup.
func (d *DAG) resetGroups() {
	d.stamp++
	d.citedGroups.owner, d.citedGroups.groups = nil, d.citedGroups.groups[:0]
}

func (d *DAG) addToGroup(body *checkedBody, weight chain.Weight) {
	cited := &d.citedGroups
	if body.stamp != d.stamp {
		body.stamp, body.groupIndex = d.stamp, uint32(len(cited.groups))
		cited.groups = append(cited.groups, citedGroup{checkedBody: body})
	}
	cited.groups[body.groupIndex].weight += weight
}

// groupCitedUnits returns the groups of panorama. They are valid until the next call of resetGroups.
func (d *DAG) groupCitedUnits(panorama *Panorama) []citedGroup {
	if d.citedGroups.owner != panorama {
		d.resetGroups()
		for index, weight := range d.Validators.Weights {
			if unit := d.GetCited(panorama, chain.ValidatorIndex(index)); unit != nil {
				d.addToGroup(unit.checkedBody, weight)
			}
		}
		d.citedGroups.owner = panorama
	}
	return d.citedGroups.groups
}
