package replica

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
)

// ErrQuorumSigns is the refusal of a rebuild that the chain does not need.
var ErrQuorumSigns = errors.New("a quorum is still signing units, so the chain needs no rebuild; start the node, which then gets a new lease")

// RebuilderConfig configures a Rebuilder.
type RebuilderConfig struct {
	// Excluded lists the validators whose data no longer exists, according to the operator.
	Excluded []chain.ValidatorIndex
	// Lost lists those that run in another home because the one with their signing state no longer exists, according to the operator.
	Lost []chain.ValidatorIndex
	// FormatNames returns the comma-separated names of validators.
	FormatNames func([]chain.ValidatorIndex) string
}

// Rebuilder runs BeginRebuild and FinishRebuild only under these conditions:
//
//   - Every validator that is neither banned nor excluded has stated, in a stall, which units it
//     holds, and the DAG has all of them. So none of them holds a unit of this key that the log lacks.
//     A standby cannot be told from the replacement of a lost home, so only the latter's operator can let it respond for its key.
//   - Those that kept their signing state weigh over a third. So one of them is in the top level of
//     each summit and in each certificate, and the DAG has the levels below. The next unit of this
//     key cites that whole DAG, which restores its own part of the top level.
type Rebuilder struct {
	replica *Replica
	config  RebuilderConfig
}

// RebuildReport classifies the other validators, apart from the banned and excluded ones.
type RebuildReport struct {
	// Intact have responded with their signing state, Abstaining without it, and Silent not at all.
	Intact, Abstaining, Silent []chain.ValidatorIndex
}

// NewRebuilder returns a Rebuilder for r, which must be a validator.
func NewRebuilder(r *Replica, config RebuilderConfig) *Rebuilder { return &Rebuilder{r, config} }

// SendRequests follows each Advance of the replica, and returns the latest time of the next one.
func (b *Rebuilder) SendRequests() time.Duration {
	r := b.replica
	if r.jobs.running != nil || !r.requestInventories() {
		return r.deadline
	}
	if r.now >= r.startedAt+relayInterval {
		r.relayRequest(r.encodeInventoryRequest(), func(peer chain.ValidatorIndex) bool {
			stated := r.inventories.responses[peer]
			return !r.isHolderConnected(peer) || (stated != nil && !stated.hasSigningState)
		})
	}
	if !r.isRunning {
		return r.deadline
	}
	holders := b.listHolders()
	if len(holders) == 0 {
		return r.deadline
	}
	r.core.RequestUnitsFrom(holders[r.random.IntN(len(holders))])
	return r.now
}

// GetReport returns the current RebuildReport.
func (b *Rebuilder) GetReport() (report RebuildReport) {
	r := b.replica
	for _, peer := range r.listUnbannedPeers() {
		switch stated := r.inventories.responses[peer]; {
		case slices.Contains(b.config.Excluded, peer):
		case stated == nil || stated.era > r.getProvenEra() ||
			(stated.hasSigningState && (!r.hasProvenResponse(peer) || r.hasLaterLease(peer, stated.era))):
			report.Silent = append(report.Silent, peer)
		case stated.hasSigningState:
			report.Intact = append(report.Intact, peer)
		default:
			report.Abstaining = append(report.Abstaining, peer)
		}
	}
	return report
}

// CheckResponses returns nil if the responses so far allow a rebuild, and otherwise the reason with its remedy.
func (b *Rebuilder) CheckResponses() error {
	report, validators := b.GetReport(), b.replica.validators
	intactWeight := validators.SumWeights(report.Intact)
	standbys := slices.DeleteFunc(slices.Clone(report.Abstaining), func(peer chain.ValidatorIndex) bool { return slices.Contains(b.config.Lost, peer) })
	switch {
	case validators.IsQuorum(validators.SumWeights(b.listAdvancing(report.Intact))):
		return ErrQuorumSigns
	case !validators.ExceedsOneThird(intactWeight):
		remedy := "export the node or archive with the highest final block and start a new network from that export"
		if absent := slices.Concat(report.Silent, standbys); validators.ExceedsOneThird(intactWeight + validators.SumWeights(absent)) {
			remedy = fmt.Sprintf("start or upgrade %s and repeat the command; if their signing state is lost too, %s",
				b.config.FormatNames(absent), remedy)
		}
		if len(report.Abstaining) != 0 || !b.replica.signing.GetHome().LacksUnits {
			remedy = "run `bulrush confirm-moved-home` for each validator whose home was only moved; otherwise " + remedy
		}
		return fmt.Errorf("weight %d of %d has responded with its signing state, and more than a third must, "+
			"or other blocks can become final in place of final ones; %s", intactWeight, validators.TotalWeight, remedy)
	case len(report.Silent) != 0:
		return fmt.Errorf("no response from %[1]s, which may hold a unit that this validator would sign again; start or "+
			"upgrade them and repeat the command, or, if their processes and data no longer exist, add --exclude %[1]s",
			b.config.FormatNames(report.Silent))
	case len(standbys) != 0:
		return fmt.Errorf("no response from %[1]s with its signing state, only from a standby or a new home; the original may hold a unit that "+
			"this validator would sign again, so start or reconnect it and repeat the command, or, if it no longer exists, add --lost %[1]s",
			b.config.FormatNames(standbys))
	}
	return nil
}

// BeginFetch makes the replica fetch the era's units.
func (b *Rebuilder) BeginFetch() error {
	if err := b.CheckResponses(); err != nil {
		return err
	}
	return b.replica.BeginRebuild()
}

// WriteSigningState ends the rebuild. If that is not possible yet, it writes nothing and returns the reason.
func (b *Rebuilder) WriteSigningState() error {
	r, report := b.replica, b.GetReport()
	if err := b.CheckResponses(); err != nil {
		return err
	}
	if advancing := b.listAdvancing(slices.Concat(report.Intact, report.Abstaining)); len(advancing) != 0 {
		return fmt.Errorf("new units still arrive at %[1]s; repeat the command, and if they are hostile, add --exclude %[1]s",
			b.config.FormatNames(advancing))
	}
	if holders := b.listHolders(); len(holders) != 0 {
		return fmt.Errorf("units that %[1]s reported were not served; if they lack a start-up quorum, rebuild several "+
			"validators at the same time, and if they are hostile, add --exclude %[1]s", b.config.FormatNames(holders))
	}
	if r.now < r.inventories.lastArrivalAt+noQuorumDelay+2*inventoryRequestInterval {
		// A concurrent rebuild needs this node's inventory of the stall before this process ends.
		return errors.New("new units still arrive at this validator; repeat the command with a longer --fetch-timeout")
	}
	for index, stated := range r.inventories.responses {
		// The peer has discarded the unit of its start-up response, unless the inventory includes it.
		if response := r.startup.responses[index]; response != nil && stated != nil && stated.isStalled &&
			!r.lacksUnitsOf(stated, r.self) {
			response.Header = nil
		}
	}
	return r.FinishRebuild()
}

// listAdvancing returns those of responders whose DAG is not stalled.
func (b *Rebuilder) listAdvancing(responders []chain.ValidatorIndex) []chain.ValidatorIndex {
	return slices.DeleteFunc(slices.Clone(responders), func(peer chain.ValidatorIndex) bool {
		return b.replica.inventories.responses[peer].isStalled
	})
}

// listHolders returns the validators that are not excluded and state a unit that the DAG lacks.
func (b *Rebuilder) listHolders() []chain.ValidatorIndex {
	r := b.replica
	return slices.DeleteFunc(r.listUnbannedPeers(), func(peer chain.ValidatorIndex) bool {
		return r.inventories.responses[peer] == nil || slices.Contains(b.config.Excluded, peer) || !r.lacksAnyUnit(r.inventories.responses[peer])
	})
}
