package testkit

import (
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/replica/application"
)

type holdState struct {
	lastBatch []string
	// turns has the entries that are held.
	turns map[string]application.Turn
}

// HoldForwarded implements application.Pool.
func (a *Application) HoldForwarded(turn application.Turn) {
	if a.holds.turns == nil {
		a.holds.turns = map[string]application.Turn{}
	}
	for _, entry := range a.holds.lastBatch {
		a.holds.turns[trimPadding(entry)] = turn
	}
}

// ReleaseTurns implements application.Pool.
func (a *Application) ReleaseTurns(last application.Turn) {
	maps.DeleteFunc(a.holds.turns, func(_ string, turn application.Turn) bool { return turn <= last })
}

// GetPayloadWindow implements application.Pool.
func (a *Application) GetPayloadWindow() int { return int(a.network.Parameters.MaxPayloadBytes) }

func (a *Application) listUnheld() []string {
	return slices.DeleteFunc(slices.Clone(a.accepted), func(entry string) bool { return a.holds.turns[trimPadding(entry)] != 0 })
}

// IsPartUsable implements application.Pool. A quarter of the entries must be new.
func (a *Application) IsPartUsable(part application.Payload, unexecuted []application.Payload) bool {
	entries := part.(*Payload).Entries
	selected := a.selectEntries(slices.DeleteFunc(slices.Clone(entries), a.IsExecuted), unexecuted, math.MaxInt)
	return 4*len(selected.Entries) >= len(entries)
}

// ValidatePart implements application.Executor.
func (a *Application) ValidatePart(encoded []byte) (application.Payload, error) {
	return a.ValidatePayload(encoded)
}

// JoinPayloads implements application.Executor.
func (a *Application) JoinPayloads(parts ...application.Payload) (application.Payload, error) {
	var entries []string
	verifiedBytes := 0
	for _, part := range parts {
		entries, verifiedBytes = append(entries, part.(*Payload).Entries...), verifiedBytes+part.(*Payload).VerifiedBytes
	}
	joined := NewPayload(entries...)
	joined.VerifiedBytes = verifiedBytes
	if limit := int(a.network.Parameters.MaxPayloadBytes); len(joined.encoded) > limit {
		return nil, fmt.Errorf("%w: %d bytes of joined parts exceed the limit %d", chain.ErrInvalid, len(joined.encoded), limit)
	}
	return joined, nil
}
