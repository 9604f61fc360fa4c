package dag

import (
	"github.com/bulrush-network/bulrush/internal/chain"
)

// WindowCertificate is a quorum's statement that it accepted a unit and holds
// no evidence against its creator. It travels with the unit that needs it.
type WindowCertificate struct {
	Sequence   uint32
	UnitID     chain.Hash
	Signatures chain.QuorumSignatures
}

// ComputeWindowDigest returns the digest that the signers of a window certificate for unitID sign.
func ComputeWindowDigest(unitID chain.Hash) chain.Hash {
	return chain.HashParts(chain.DomainWindow, unitID[:])
}

// citedGroups caches, for one panorama, the weight of its cited units by their own panorama.
type citedGroups struct {
	owner     *Panorama
	panoramas []*Panorama
	weights   []chain.Weight
	// slots maps Panorama.Index to an index in panoramas while the groups are built.
	slots []int32
}

func (d *DAG) groupCitedUnits(panorama *Panorama) *citedGroups {
	groups := &d.citedGroups
	if groups.owner == panorama {
		return groups
	}
	groups.owner, groups.panoramas, groups.weights = panorama, groups.panoramas[:0], groups.weights[:0]
	groups.slots = append(groups.slots, make([]int32, len(d.panoramas)-len(groups.slots))...)
	d.stamp++
	for index, weight := range d.Validators.Weights {
		unit := d.GetCited(panorama, chain.ValidatorIndex(index))
		if unit == nil {
			continue
		}
		if cited := unit.Panorama; cited.stamp != d.stamp {
			cited.stamp = d.stamp
			groups.slots[cited.Index] = int32(len(groups.panoramas))
			groups.panoramas, groups.weights = append(groups.panoramas, cited), append(groups.weights, 0)
		}
		groups.weights[groups.slots[unit.Panorama.Index]] += weight
	}
	return groups
}

// IsBackedByCitations reports whether the next unit of creator with panorama
// satisfies rule V5 without a certificate. Rule V1 puts every citation of
// creator on the chain of its previous unit, so comparing entries is enough.
func (d *DAG) IsBackedByCitations(panorama *Panorama, creator chain.ValidatorIndex) bool {
	sequence, window := panorama.Entries[creator], Entry(d.Network.Parameters.Window)
	if sequence < window {
		return true
	}
	groups := d.groupCitedUnits(panorama)
	var weight chain.Weight
	for index, cited := range groups.panoramas {
		if cited.Entries[creator] > sequence-window {
			weight += groups.weights[index]
		}
	}
	return d.Validators.IsQuorum(weight)
}

// IsBackedByCertificate reports whether certificate, whose signatures were
// verified, satisfies rule V5 for the unit after previous.
func (d *DAG) IsBackedByCertificate(certificate *WindowCertificate, previous *Unit) bool {
	return certificate != nil && certificate.Sequence <= previous.Sequence &&
		certificate.Sequence+d.Network.Parameters.Window > previous.Sequence &&
		d.GetAncestor(previous, certificate.Sequence).ID == certificate.UnitID
}
