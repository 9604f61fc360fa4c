package replica

import (
	"fmt"
	"slices"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/codec"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
	"github.com/bulrush-network/bulrush/internal/replica/broadcast"
)

const (
	// kindDistances is followed by the sender's broadcast.Distances.
	kindDistances = transport.FirstOptionalKind + 16
	// distanceMeasurementInterval is the time between two readings of the round-trip times.
	distanceMeasurementInterval = 10 * time.Second
	// distanceAnnouncementInterval is the time after which a peer gets the distances again.
	distanceAnnouncementInterval = 2 * time.Minute
)

// topologyState holds the distances from which a leader assigns receivers to relays.
type topologyState struct {
	// topology has no entry for this node while its peers are all near.
	topology            broadcast.Topology
	nextMeasurementTime time.Duration
	// medianRoundTrip covers the peers with a measurement.
	medianRoundTrip time.Duration
	// path is zero while the peers are all near.
	path broadcast.Path
	// nextAnnouncementTimes is indexed by validator.
	nextAnnouncementTimes []time.Duration
}

func newTopologyState(validatorCount int) topologyState {
	return topologyState{
		topology:              make(broadcast.Topology, validatorCount),
		nextAnnouncementTimes: make([]time.Duration, validatorCount),
	}
}

func (r *Replica) measureDistances() {
	if r.now < r.distances.nextMeasurementTime {
		return
	}
	r.distances.nextMeasurementTime = r.now + distanceMeasurementInterval
	distances := make(broadcast.Distances, r.validators.Len())
	var roundTrips []time.Duration
	var windows []int
	for index := range distances {
		distances[index] = broadcast.UnknownDistance
		if roundTrip, isKnown := r.config.Connections.MeasureRoundTrip(transport.PeerID(index)); isKnown {
			distances[index], roundTrips = broadcast.ToDistance(roundTrip), append(roundTrips, roundTrip)
			windows = append(windows, r.config.Connections.GetInitialWindowBytes(transport.PeerID(index)))
		}
	}
	if slices.Sort(roundTrips); len(roundTrips) != 0 {
		r.distances.medianRoundTrip = roundTrips[len(roundTrips)/2]
	}
	r.distances.topology[r.self], r.distances.path = nil, broadcast.Path{}
	if !distances.IsLocal() {
		slices.Sort(windows)
		r.distances.topology[r.self] = distances
		r.distances.path = broadcast.Path{RoundTrip: r.distances.medianRoundTrip, InitialWindowBytes: windows[len(windows)/2]}
	}
}

func (h host) GetRoundTrip() time.Duration {
	// A validator that is a quorum alone needs the value for a change, and may send no unit to a collector, which would measure it.
	if len(h.changes.pending) != 0 {
		h.measureDistances()
	}
	return h.distances.medianRoundTrip
}

// announceDistances precedes a unit for collector, so that both travel in one packet.
func (r *Replica) announceDistances(collector chain.ValidatorIndex) {
	r.measureDistances()
	if distances := r.distances.topology[r.self]; distances != nil && r.now >= r.distances.nextAnnouncementTimes[collector] {
		r.distances.nextAnnouncementTimes[collector] = r.now + distanceAnnouncementInterval
		r.sendEncoded(collector, append([]byte{kindDistances}, distances...))
	}
}

func (r *Replica) handleDistances(peer transport.PeerID, distances broadcast.Distances) {
	switch count := r.validators.Len(); {
	case len(distances) != count:
		r.penalizePeer(peer, fmt.Errorf("%w: %d distances, expected %d", codec.ErrMalformed, len(distances), count))
	// A process may send them before it learns that it is a standby.
	case int(peer) < count:
		r.distances.topology[peer] = distances
	}
}
