package signing

import (
	"cmp"
	"encoding/binary"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/codec"
)

// Home is the durable part of the signing state. The caller keeps it in the log that holds the own units.
type Home struct {
	// ID is zero in a home that is new, was copied or has lost its log. NewMachine then draws one.
	ID chain.HomeID
	// LacksUnits is set if the key may have signed units under the current lease that the log lacks.
	LacksUnits bool
	// HasOverride lets the home resume the lease of OverrideEra, whichever home that lease names.
	// The first home of a key has an override for era 0, which matches the wildcard lease.
	HasOverride bool
	OverrideEra chain.Era
	// OriginalID is the id of the home from which this one was copied, or zero. An override also
	// applies to a later lease of that home, which a request from before the copy can win.
	OriginalID chain.HomeID
	// ConfirmedAt is the wall time of the operator's confirmation of a move, until a process of the home
	// holds a lease, or zero. Append omits it.
	ConfirmedAt chain.Timestamp
}

// NewFirstHome returns the home of a key that has never signed on the chain.
func NewFirstHome() Home { return Home{HasOverride: true} }

// ConvertToCopy returns what remains of h in a copy of its files.
func (h *Home) ConvertToCopy() Home {
	return Home{LacksUnits: h.LacksUnits, OriginalID: cmp.Or(h.ID, h.OriginalID)}
}

// SetOverride records the operator's statement that the log has every unit that the key has signed from era on.
func (h *Home) SetOverride(era chain.Era) {
	h.LacksUnits, h.HasOverride, h.OverrideEra = false, true, era
}

// OwnsLease reports whether a process of this home may resume lease.
func (h *Home) OwnsLease(lease *chain.Lease) bool {
	return h.isNamedBy(lease) || h.overridesLease(lease)
}

func (h *Home) isNamedBy(lease *chain.Lease) bool { return !lease.IsWildcard() && lease.Home == h.ID }

func (h *Home) overridesLease(lease *chain.Lease) bool {
	return h.HasOverride && (lease.FirstEra <= h.OverrideEra || lease.Home == h.OriginalID)
}

// getFirstLoggedEra returns the era from which the log of the owner of lease has every unit of the key.
func (h *Home) getFirstLoggedEra(lease *chain.Lease) chain.Era {
	return max(lease.FirstEra, h.OverrideEra)
}

// Append appends the encoding that ReadHome reads.
func (h *Home) Append(buffer []byte) []byte {
	buffer = codec.AppendBool(codec.AppendBool(append(buffer, h.ID[:]...), h.LacksUnits), h.HasOverride)
	return append(binary.BigEndian.AppendUint64(buffer, uint64(h.OverrideEra)), h.OriginalID[:]...)
}

// ReadHome reads the result of Home.Append.
func ReadHome(reader *codec.Reader) (home Home) {
	reader.ReadInto(home.ID[:])
	home.LacksUnits, home.HasOverride, home.OverrideEra = reader.ReadBool(), reader.ReadBool(), chain.Era(reader.ReadUint64())
	reader.ReadInto(home.OriginalID[:])
	return home
}
