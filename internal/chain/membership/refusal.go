package membership

import (
	"fmt"

	"github.com/bulrush-network/bulrush/internal/chain"
)

// Cause classifies a Refusal. Scripts depend on the values.
type Cause string

// The causes of a refusal.
const (
	CauseMalformed    Cause = "malformed"
	CauseBadSignature Cause = "bad_signature"
	CauseUnderSigned  Cause = "under_signed"
	// CauseReplayed means that the change's sequence number or validator key is used up.
	CauseReplayed Cause = "replayed"
	// CauseSequenceGap means that an earlier change of the governance keys is missing.
	CauseSequenceGap Cause = "sequence_gap"
	CauseExpired     Cause = "expired"
	// CauseConflict means that an action contradicts the state, such as the addition of an existing name.
	CauseConflict       Cause = "conflict"
	CauseChurnLimit     Cause = "churn_limit"
	CauseNoActiveQuorum Cause = "no_active_quorum"
	CauseHalted         Cause = "halted"
)

// Refusal is the error about a change that does not apply. It wraps chain.ErrInvalid.
type Refusal struct {
	Cause  Cause
	Detail string
}

func refuse(cause Cause, format string, arguments ...any) error {
	return &Refusal{Cause: cause, Detail: fmt.Sprintf(format, arguments...)}
}

// Error returns the cause and the detail.
func (r *Refusal) Error() string { return fmt.Sprintf("change refused (%s): %s", r.Cause, r.Detail) }

// Unwrap returns chain.ErrInvalid.
func (r *Refusal) Unwrap() error { return chain.ErrInvalid }
