package dag

import (
	"math/bits"
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/crypto/shabatch"
)

const signatureSize = len(chain.Signature{})

// Column holds shared-body confirmations of one body as they are sent and logged. The sequence and
// the previous unit of a creator follow from its entry in the proposal's panorama, unless it has a link.
type Column struct {
	// Template is another confirmation with the same body. It travels whole, so a receiver that lacks
	// the proposal has a signed unit that names the dependency.
	Template *Candidate
	// Creators is a bitmap: validator i is bit i%8 of byte i/8.
	Creators []byte
	// Links and the concatenated Signatures are in ascending order of creator.
	Links      []Link
	Signatures []byte

	// Members is set by ResolveColumn.
	Members []ColumnMember
}

// Link is the position of a unit on the chain of its creator.
type Link struct {
	Creator  chain.ValidatorIndex
	Sequence uint32
	Previous chain.Hash
}

// ColumnMember is one unit of a resolved column. It has no pointers.
type ColumnMember struct {
	Link
	signatureIndex uint16
	// signingMessage is the domain of unit signatures and the unit id.
	signingMessage [1 + len(chain.Hash{})]byte
}

// GetID returns the unit id.
func (m *ColumnMember) GetID() chain.Hash { return chain.Hash(m.signingMessage[1:]) }

// CountUnits returns the number of units, without the template.
func (c *Column) CountUnits() int { return len(c.Signatures) / signatureSize }

func (c *Column) getSignature(member *ColumnMember) *chain.Signature {
	return (*chain.Signature)(c.Signatures[int(member.signatureIndex)*signatureSize:])
}

// AppendSignatureChecks appends one check for each of Members.
func (c *Column) AppendSignatureChecks(checks []chain.SignatureCheck,
	validators *chain.ValidatorSet) []chain.SignatureCheck {
	checks = slices.Grow(checks, len(c.Members))
	for index := range c.Members {
		member := &c.Members[index]
		checks = append(checks, chain.SignatureCheck{
			Key: &validators.Keys[member.Creator], Message: member.signingMessage[:], Signature: c.getSignature(member),
		})
	}
	return checks
}

// FillCandidate overwrites candidate with the unit of member.
func (c *Column) FillCandidate(candidate *Candidate, member *ColumnMember) {
	*candidate = Candidate{
		Header: chain.Header{
			Body: c.Template.Header.Body, Creator: member.Creator, Sequence: member.Sequence, Previous: member.Previous,
			Signature: *c.getSignature(member), ID: member.GetID(),
		},
		Citations: c.Template.Citations, Attestation: c.Template.Attestation,
	}
}

// BuildColumn returns the column of units, which have the body of template, distinct creators and
// no window certificate to send.
func (d *DAG) BuildColumn(template *Candidate, units []*Unit) *Column {
	column := &Column{Template: template, Creators: make([]byte, (d.Validators.Len()+7)/8)}
	if 2*len(units) < d.Validators.Len() {
		column.Signatures = make([]byte, 0, len(units)*signatureSize)
	} else {
		column.Signatures, d.spareSignatures = slices.Grow(d.spareSignatures, len(units)*signatureSize), nil
	}
	unitsByCreator := make([]*Unit, d.Validators.Len())
	for _, unit := range units {
		unitsByCreator[unit.Creator] = unit
	}
	for _, unit := range unitsByCreator {
		if unit == nil {
			continue
		}
		column.Creators[unit.Creator/8] |= 1 << (unit.Creator % 8)
		column.Signatures = append(column.Signatures, unit.Signature[:]...)
		if d.GetCited(unit.Panorama, unit.Creator) != unit.PreviousUnit {
			column.Links = append(column.Links, Link{unit.Creator, unit.Sequence, unit.Previous})
		}
	}
	return column
}

// ReleaseColumn lets BuildColumn reuse the memory of one of its results.
func (d *DAG) ReleaseColumn(column *Column) {
	if cap(column.Signatures) > cap(d.spareSignatures) {
		d.spareSignatures = column.Signatures[:0]
	}
	column.Signatures = nil
}

// ResolveColumn sets column.Members to the units that the DAG does not hold. It returns false if
// the DAG lacks the proposal. The ids depend only on the column and on the signed panorama of the
// proposal, so a signature that fails for one of them is the fault of the sender.
func (d *DAG) ResolveColumn(column *Column) bool {
	reference := column.Template.Citations.Proposal
	proposal := d.FindUnit(reference.Proposer, reference.Sequence, reference.ID)
	if proposal == nil {
		return false
	}
	d.idBuffer = slices.Grow(d.idBuffer, column.CountUnits())
	members, ids := d.listMembers(column, proposal.Panorama), d.idBuffer[:column.CountUnits()]
	bodyHash := &column.Template.Header.Body.Hash
	shabatch.HashMessages(ids, chain.UnitIDPreimageSize, func(index int, preimage []byte) {
		member := &members[index]
		chain.AppendUnitIDPreimage(preimage[:0], bodyHash, member.Creator, member.Sequence, &member.Previous)
	})
	column.Members = members[:0]
	for index, member := range members {
		if d.FindUnit(member.Creator, member.Sequence, ids[index]) == nil {
			member.signingMessage[0] = chain.DomainUnitSignature
			copy(member.signingMessage[1:], ids[index][:])
			column.Members = append(column.Members, member)
		}
	}
	return true
}

// listMembers returns the units of column without their ids. panorama belongs to its proposal.
func (d *DAG) listMembers(column *Column, panorama *Panorama) []ColumnMember {
	members, links := make([]ColumnMember, 0, column.CountUnits()), column.Links
	for byteIndex, mask := range column.Creators {
		for ; mask != 0; mask &= mask - 1 {
			link := Link{Creator: chain.ValidatorIndex(8*byteIndex + bits.TrailingZeros8(mask))}
			if len(links) != 0 && links[0].Creator == link.Creator {
				link, links = links[0], links[1:]
			} else if previous := d.GetCited(panorama, link.Creator); previous != nil {
				link.Sequence, link.Previous = previous.Sequence+1, previous.ID
			}
			members = append(members, ColumnMember{Link: link, signatureIndex: uint16(len(members))})
		}
	}
	return members
}
