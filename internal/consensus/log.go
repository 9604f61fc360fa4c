package consensus

import (
	"fmt"
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/codec"
	"github.com/bulrush-network/bulrush/internal/consensus/admission"
	"github.com/bulrush-network/bulrush/internal/consensus/dag"
	"github.com/bulrush-network/bulrush/internal/consensus/wire"
)

// The first byte of a record is its kind. The values are part of the log format.
const (
	// FirstRecordKind is the lowest kind of the core's records. The caller may use lower ones.
	FirstRecordKind = 16
	// recordBatch holds accepted units and evidence, each after its dependencies.
	recordBatch = FirstRecordKind
	// recordEndorsement holds a tip set that this node endorsed.
	recordEndorsement = FirstRecordKind + 1
	// recordLatch holds the highest threshold of each latched block.
	recordLatch = FirstRecordKind + 2
)

type logState struct {
	loggedUnitCount, loggedEvidenceCount int
	loggedLatches                        [chain.MaxThreshold + 1]*dag.Block
	// spareRecord is empty memory for the next record of units.
	spareRecord []byte
}

// ReleaseRecord lets the core reuse the memory of one of Output.Records.
func (c *Core) ReleaseRecord(record []byte) {
	if cap(record) > cap(c.spareRecord) {
		c.spareRecord = record[:0]
	}
}

func (c *Core) markLogged() {
	c.loggedUnitCount, c.loggedEvidenceCount = len(c.graph.GetUnits()), len(c.forks.ListEquivocators())
}

func (c *Core) appendRecord(record []byte) { c.output.Records = append(c.output.Records, record) }

// mustLogUnits reports whether the unlogged units belong in the current output. They wait for the
// next sync, so a leader logs the confirmations that it collects as one column. The caller may log
// a proof as references to its units.
func (c *Core) mustLogUnits() bool {
	return c.output.MustSync || len(c.output.Evidence)+len(c.output.SummitProofs)+len(c.output.Certificates) != 0 ||
		len(c.graph.GetUnits())-c.loggedUnitCount >= maxPageUnits
}

// appendUnitRecords logs the units and evidence that were accepted since the last call.
func (c *Core) appendUnitRecords() {
	units := c.graph.GetUnits()[c.loggedUnitCount:]
	var equivocators []*admission.Equivocator
	for _, validator := range c.forks.ListEquivocators()[c.loggedEvidenceCount:] {
		equivocators = append(equivocators, c.forks.GetEquivocator(validator))
	}
	for len(units) != 0 || len(equivocators) != 0 {
		unitCount, evidenceCount := c.countPageUnits(units, maxPageBytes, c.forks.GetGrant), len(equivocators)
		for unitCount < len(units) && evidenceCount > 0 && equivocators[evidenceCount-1].Position > units[unitCount].Position {
			evidenceCount--
		}
		// Replay accepts each item before it resolves the next one.
		isResolvable := func(*dag.Unit) bool { return true }
		batch := c.buildColumnBatch(units[:unitCount], equivocators[:evidenceCount], c.forks.GetGrant, isResolvable)
		record := slices.Grow(c.spareRecord, unitCount*chain.MinHeaderFieldsSize+len(batch)*chain.HeaderBodySize)
		c.spareRecord = nil
		c.appendRecord(batch.Append(append(record, recordBatch)))
		for _, item := range batch {
			if item.Column != nil {
				c.graph.ReleaseColumn(item.Column)
			}
		}
		units, equivocators = units[unitCount:], equivocators[evidenceCount:]
	}
	c.markLogged()
}

// appendLatchRecord logs the latches that changed, so that a restart retracts no threshold.
func (c *Core) appendLatchRecord() {
	var record []byte
	last := c.graph.Genesis
	for threshold := chain.MaxThreshold; threshold > 0; threshold-- {
		block := c.detector.GetFinalBlock(threshold)
		if block != last && block != c.loggedLatches[threshold] {
			record = append(append(record, byte(threshold)), block.ID[:]...)
		}
		last, c.loggedLatches[threshold] = block, block
	}
	if len(record) != 0 {
		c.appendUnitRecords()
		c.appendRecord(append([]byte{recordLatch}, record...))
	}
}

// Replay restores one record of Output.Records, before Begin. An error means local corruption.
func (c *Core) Replay(record []byte) error {
	reader := codec.NewReader(record)
	var err error
	switch kind := reader.ReadUint8(); kind {
	case recordBatch:
		if batch := wire.ReadBatch(reader, c.config.Network, c.config.Start.Era); reader.Err() == nil {
			err = c.receiveBatch(c.config.Self, batch, sourceLog)
		}
		c.markLogged()
	case recordEndorsement:
		c.endorser.RecordTips(wire.SignedTips{Set: wire.ReadTipSet(reader, c.validators)})
	case recordLatch:
		for reader.Len() != 0 {
			threshold, id := chain.Percent(reader.ReadUint8()), chain.ReadHash(reader)
			if block := c.graph.FindBlock(id); block != nil && threshold <= chain.MaxThreshold {
				c.detector.RaiseThreshold(block, threshold)
			} else {
				reader.Failf("latch of unknown block %s at threshold %d", id, threshold)
			}
		}
	default:
		reader.Failf("unknown record kind %d", kind)
	}
	if err != nil {
		return fmt.Errorf("replay a logged unit: %w", err)
	}
	return reader.Finish()
}
