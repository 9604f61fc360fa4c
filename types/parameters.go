package types

// Parameters are the constants of one epoch.
type Parameters struct {
	// EraRounds is the first round whose block ends the era.
	EraRounds Round `json:"era_rounds"`
	// Window is the number of units that a validator may sign beyond its last one that a quorum backs: K of rule V5.
	Window uint32 `json:"window"`
	// MaxPayloadBytes limits the payload of one block.
	MaxPayloadBytes uint32 `json:"max_payload_bytes"`
	// MinimumBalance is the smallest amount that creates an account.
	MinimumBalance uint64 `json:"minimum_balance"`
	// LockMinimumBalance keeps the lowest MinimumBalance that the chain has had in each account that a transfer created.
	LockMinimumBalance bool `json:"lock_minimum_balance,omitempty"`
	// SnapshotInterval is the number of blocks between ledger snapshots.
	SnapshotInterval Height `json:"snapshot_interval"`
	// Rules is the rules version of era 0.
	Rules RulesVersion `json:"rules_version,omitempty"`
	// TransferFee is charged for each ordered transfer, whatever its outcome.
	TransferFee uint64 `json:"transfer_fee,omitempty"`
	// ExpiryWindowSeconds is the length of the period before its expiry in which a transfer can execute. Zero means 60.
	ExpiryWindowSeconds uint32 `json:"expiry_window_seconds,omitempty"`
	// ReplayCapacity limits the ordered transfers that have not expired. Zero means 4,194,304.
	ReplayCapacity uint32 `json:"replay_capacity,omitempty"`
	// ChurnPercent limits the weight that may join, and that may leave, in ChurnPeriodSeconds. Zero means 15.
	ChurnPercent uint32 `json:"churn_percent,omitempty"`
	// ChurnPeriodSeconds is the period of that limit. Zero means one day.
	ChurnPeriodSeconds uint32 `json:"churn_period_seconds,omitempty"`
	// TrustPeriodSeconds is the time for which a verifier trusts a validator set after it was last current. Zero means 30 days.
	TrustPeriodSeconds uint32 `json:"trust_period_seconds,omitempty"`
}
