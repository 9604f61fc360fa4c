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

// IsBackedByCitations reports whether the next unit of creator with panorama
// satisfies rule V5 without a certificate. Rule V1 puts every citation of
// creator on the chain of its previous unit, so comparing entries is enough.
func (d *DAG) IsBackedByCitations(panorama *Panorama, creator chain.ValidatorIndex) bool {
	return d.isSequenceBacked(panorama, creator, panorama.GetEntries()[creator])
}

// isSequenceBacked is IsBackedByCitations with sequence in place of the entry of creator.
func (d *DAG) isSequenceBacked(panorama *Panorama, creator chain.ValidatorIndex, sequence Entry) bool {
	window := Entry(d.Network.Parameters.Window)
	if sequence < window {
		return true
	}
	isBacking := func(cited *Panorama) bool { return cited.GetEntries()[creator] > sequence-window }
	if shared := panorama.quorumPanorama; shared != nil && isBacking(shared) {
		return true
	}
	var weight chain.Weight
	for _, group := range d.groupCitedUnits(panorama) {
		if isBacking(group.Panorama) {
			weight += group.weight
		}
	}
	// The previous unit always backs its own chain, which a base need not show.
	if own := d.GetCited(panorama, creator); own == nil || !isBacking(own.Panorama) {
		weight += d.Validators.Weights[creator]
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

// addWindowCertificate checks rule V5 with certificate, or with that of the previous unit if it is
// nil, and stores the certificate for unit.
func (d *DAG) addWindowCertificate(unit *Unit, certificate *WindowCertificate) error {
	if certificate == nil {
		certificate = d.windows[unit.PreviousUnit]
	}
	if !d.IsBackedByCertificate(certificate, unit.PreviousUnit) {
		return newRuleError("V5", "no quorum backs validator %d within the window below sequence %d",
			unit.Creator, unit.Sequence)
	}
	// Sharing the creator's last certificate stores one per window instead of one per unit.
	if !d.IsBackedByCertificate(d.lastWindows[unit.Creator], unit.PreviousUnit) {
		d.lastWindows[unit.Creator] = certificate
	}
	d.windows[unit] = d.lastWindows[unit.Creator]
	return nil
}

// GetSentCertificate returns the certificate that travels with unit: nil if it needs none, or if that of its previous
// unit backs it too. Every receiver holds one of the same sequence for that unit, because honest signers back only every Kth.
func (d *DAG) GetSentCertificate(unit *Unit) *WindowCertificate {
	certificate := d.windows[unit]
	if certificate == nil || d.IsBackedByCertificate(d.windows[unit.PreviousUnit], unit.PreviousUnit) {
		return nil
	}
	return certificate
}
