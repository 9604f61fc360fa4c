package blockstore

import (
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain"
)

// ListStoredCertificates returns certificates of blocks in heights, among them the highest stored one of each threshold.
// It reads segment indexes downward until it has one of chain.MaxThreshold, and skips unreadable data. Only Config.CheckCanceled fails it.
func (s *Store) ListStoredCertificates(heights chain.HeightRange) (certificates []*chain.Certificate, _ error) {
	var foundHeights chain.FinalHeights
	reader := s.NewReader()
	// A certificate can be in a later segment than its block.
	for _, stored := range slices.Backward(s.ListRanges().Clip(heights.First, heights.Last+maxCertificateDistance)) {
		for next := stored.Last; next >= stored.First && next > foundHeights[chain.MaxThreshold]; {
			if err := s.checkCanceled(); err != nil {
				return nil, err
			}
			// The scrubber and the readers of its blocks report a damaged segment.
			target, _ := reader.trySegment(next, func(view *segmentView) error {
				for _, location := range slices.Backward(view.certificates) {
					threshold := min(location.threshold, chain.MaxThreshold)
					if location.height < heights.First || location.height > heights.Last || location.height <= foundHeights[threshold] {
						continue
					}
					if certificate, err := s.readCertificate(view, location); err == nil {
						certificates = append(certificates, certificate)
						foundHeights.RaiseHeight(location.height, threshold)
					}
				}
				return nil
			})
			if target == nil {
				break
			}
			next = target.first - 1
		}
	}
	return certificates, nil
}
