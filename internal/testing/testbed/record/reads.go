package record

import (
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
)

// Read is a response that states how far a node's order is final at Threshold.
type Read struct {
	// Start is at or before the request, and At is at or after the response.
	Start, At time.Duration
	Node      int
	Call      string
	Threshold chain.Percent
	Height    chain.Height
	// IsStale is set if the response says that the order may continue far above Height.
	IsStale bool `json:",omitempty"`
	// Account is the response of GetAccount.
	Account *Account `json:",omitempty"`
}

// Denial is a response in which a node treats a transfer as not final, after it served that transfer as final at ServedAt.
type Denial struct {
	ServedAt, At time.Duration
	Node         int
	Detail       string
}
