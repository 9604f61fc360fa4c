package catchup

import (
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
)

// minEraSampleCount keeps single short eras, such as the last of an epoch, from deciding the mean.
const minEraSampleCount = 8

// eraDurationEstimator measures the mean duration of recent eras by the times of their last blocks.
type eraDurationEstimator struct {
	// sampleStart is the last block before the eras of the next sample, or nil.
	sampleStart *chain.Block
	// meanDuration is 0 before the first sample.
	meanDuration time.Duration
}

func (e *eraDurationEstimator) recordCheckpoint(block *chain.Block) {
	if e.sampleStart == nil {
		e.sampleStart = block
	} else if start := e.sampleStart; block.Era >= start.Era+minEraSampleCount {
		e.sampleStart, e.meanDuration = block, block.Time.Sub(start.Time)/time.Duration(block.Era-start.Era)
	}
}

// areErasTooShort reports whether an era ends before the validator can fetch its first units.
func (c *Client) areErasTooShort() bool {
	return c.eras.meanDuration != 0 && c.eras.meanDuration < c.roundTrip
}
