package types

import "time"

// Timestamp is a block time, in milliseconds since the Unix epoch. Blocks of rules versions 0 and 1 have the time 0.
type Timestamp uint64

// MaxTimestamp is the last millisecond of the year 9999, so that every block time has an RFC 3339 form.
const MaxTimestamp Timestamp = 253_402_300_799_999

// NewTimestamp returns instant, rounded down and limited to the range of block times.
func NewTimestamp(instant time.Time) Timestamp {
	return min(Timestamp(max(instant.UnixMilli(), 0)), MaxTimestamp)
}

// ToTime returns the timestamp in UTC.
func (t Timestamp) ToTime() time.Time { return time.UnixMilli(int64(t)).UTC() }

// IsZero reports whether the block has no time.
func (t Timestamp) IsZero() bool { return t == 0 }

// ToSeconds returns the whole seconds since the Unix epoch.
func (t Timestamp) ToSeconds() uint64 { return uint64(t) / 1000 }

// Sub returns the duration from earlier to t, which saturates like that of time.Time.
func (t Timestamp) Sub(earlier Timestamp) time.Duration { return t.ToTime().Sub(earlier.ToTime()) }

// Add returns the timestamp that is duration later, limited to the range of block times.
func (t Timestamp) Add(duration time.Duration) Timestamp {
	return NewTimestamp(t.ToTime().Add(duration))
}
