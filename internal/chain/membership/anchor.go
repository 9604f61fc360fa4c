package membership

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
)

// ErrAnchorExpired is wrapped by the error about an anchor whose validators may have retired over a trust period ago.
var ErrAnchorExpired = errors.New("the anchor has expired")

// ParseAnchor parses the text EPOCH:HASH:UNIX_SECONDS, which may continue with :SUMMARY_HASH. confirmedAt is a time at which the epoch was current.
func ParseAnchor(text string) (anchor Anchor, confirmedAt chain.Timestamp, err error) {
	fields := strings.SplitN(strings.TrimSpace(text), ":", 4)
	if len(fields) == 4 {
		err = anchor.SummaryHash.UnmarshalText([]byte(fields[3]))
	}
	fields = append(fields, "", "")
	epoch, epochErr := strconv.ParseUint(fields[0], 10, 32)
	seconds, timeErr := strconv.ParseUint(fields[2], 10, 32)
	if errors.Join(err, epochErr, timeErr, anchor.Hash.UnmarshalText([]byte(fields[1]))) != nil || anchor.Hash == (chain.Hash{}) {
		return Anchor{}, 0, fmt.Errorf("anchor is %.100q, expected EPOCH:HASH:UNIX_SECONDS[:SUMMARY_HASH]", text)
	}
	anchor.Epoch = chain.Epoch(epoch)
	return anchor, chain.Timestamp(seconds * 1000), nil
}

// CheckTrustPeriod returns an error that wraps ErrAnchorExpired if validators that were current at confirmedAt may, at the
// time now, have been retired for so long that they no longer guard their keys. A quorum of those keys could continue its epoch.
func (h *History) CheckTrustPeriod(confirmedAt, now chain.Timestamp) error {
	if period := h.getTrustPeriod(); now > confirmedAt.Add(period) {
		return fmt.Errorf("%w: it was last confirmed at %s, and the trust period is %s", ErrAnchorExpired, FormatSeconds(confirmedAt.ToSeconds()), period)
	}
	return nil
}

// FindOldestTrusted returns the first known epoch that has not ended over a trust period before now. The keys of earlier ones may have leaked.
func (h *History) FindOldestTrusted(now chain.Timestamp) *chain.Network {
	network := h.GetLatest().Network
	for network.Epoch > 0 && now <= network.StartTime.Add(h.getTrustPeriod()) {
		network = network.Previous
	}
	return network
}

func (h *History) getTrustPeriod() time.Duration {
	return time.Duration(h.GetGenesis().Parameters.GetTrustPeriodSeconds()) * time.Second
}

// CheckThreshold returns an error that wraps ErrThresholdUnreachable if no block of epoch can be final at threshold.
func (h *History) CheckThreshold(epoch chain.Epoch, threshold chain.Percent) error {
	if limit := h.GetThresholdLimit(epoch); threshold > limit {
		return fmt.Errorf("%w: a change since epoch %d is certified at only %d%%, expected %d%%; use a later anchor",
			ErrThresholdUnreachable, h.anchor.Epoch, limit, threshold)
	}
	return nil
}

// GetVerifier returns the verifier of the history's signatures.
func (h *History) GetVerifier() chain.Verifier { return h.verifier }

// EncodeTransitions returns the transitions from the one to firstEpoch on, until they exceed maxBytes.
// It omits those up to the first entry, and ends before a stored one that cannot be read.
func (h *History) EncodeTransitions(firstEpoch chain.Epoch, maxBytes int) (encoded [][]byte) {
	entries := h.ListEntries()
	for epoch := max(firstEpoch, entries[0].Network.Epoch+1); findEntry(entries, epoch) != nil && maxBytes > 0; epoch++ {
		transition, err := h.GetTransition(findEntry(entries, epoch))
		if err != nil {
			break
		}
		encoded = append(encoded, transition.Append(nil))
		maxBytes -= len(encoded[len(encoded)-1])
	}
	return encoded
}

// AddEncodedTransitions applies AddTransition to the output of EncodeTransitions.
func (h *History) AddEncodedTransitions(firstEpoch chain.Epoch, encoded [][]byte) error {
	for index := range encoded {
		transition, err := DecodeTransition(encoded[index])
		if err == nil {
			_, err = h.AddTransition(firstEpoch+chain.Epoch(index), transition)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
