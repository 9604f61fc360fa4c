package blockstore

import (
	"cmp"
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain"
)

// ListHeaviestCertificates returns the highest stored certificate of each threshold, in descending order of
// height. It searches the last maxCertificateDistance executed blocks, and ends at a gap or a read error.
func (s *Store) ListHeaviestCertificates() (certificates []*chain.Certificate) {
	reader, last := s.NewReader(), s.GetLastCommit().Height
	var threshold chain.Percent
	var err error
	for next := last; next > last-min(last, maxCertificateDistance) && threshold < chain.MaxThreshold && err == nil; {
		err = reader.readSegment(next, func(view *segmentView) error {
			next = view.first - 1
			for _, location := range slices.SortedFunc(slices.Values(view.certificates), func(a, b frame) int {
				return cmp.Compare(b.height, a.height)
			}) {
				if location.height > last || location.threshold <= threshold {
					continue
				}
				certificate, err := s.readCertificate(view, location)
				if err != nil {
					return err
				}
				certificates, threshold = append(certificates, certificate), location.threshold
			}
			return nil
		})
	}
	return certificates
}
