package membership

import (
	"fmt"
	"strings"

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

// Refusal is the error about a change that does not apply in one state. It wraps chain.ErrInvalid.
type Refusal struct {
	Cause  Cause
	Detail string
	// dependsOnState is set if a later state can admit the change, although Cause is usually final.
	dependsOnState bool
}

// temporaryPrefix begins the message of a Refusal that is not final.
const temporaryPrefix = "change does not apply now ("

func refuse(cause Cause, format string, arguments ...any) error {
	return &Refusal{Cause: cause, Detail: fmt.Sprintf(format, arguments...)}
}

// RefuseTemporarily returns a Refusal that is not final, for a cause that a later state or another node may not have.
func RefuseTemporarily(cause Cause, format string, arguments ...any) error {
	return &Refusal{Cause: cause, Detail: fmt.Sprintf(format, arguments...), dependsOnState: true}
}

// IsFinal reports whether no later block can carry the change with these signatures. Otherwise a node with
// another view of the activity, or a later state, may hold it, so the result must not be reported as a refusal.
func (r *Refusal) IsFinal() bool {
	return !r.dependsOnState && r.Cause != CauseSequenceGap && r.Cause != CauseChurnLimit && r.Cause != CauseNoActiveQuorum
}

// Error returns the cause and the detail.
func (r *Refusal) Error() string {
	if !r.IsFinal() {
		return fmt.Sprintf("%s%s): %s", temporaryPrefix, r.Cause, r.Detail)
	}
	return fmt.Sprintf("change refused (%s): %s", r.Cause, r.Detail)
}

// ParseTemporaryRefusal returns the Refusal that is not final and has message, or nil.
func ParseTemporaryRefusal(message string) *Refusal {
	text, hasPrefix := strings.CutPrefix(message, temporaryPrefix)
	cause, detail, hasDetail := strings.Cut(text, "): ")
	if !hasPrefix || !hasDetail || cause == "" {
		return nil
	}
	return &Refusal{Cause: Cause(cause), Detail: detail, dependsOnState: true}
}

// Unwrap returns chain.ErrInvalid.
func (r *Refusal) Unwrap() error { return chain.ErrInvalid }
