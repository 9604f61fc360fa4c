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

// HasGapAfter reports whether the block at height is stored, and a gap keeps a proof of laterHeight from covering it.
func (s *Store) HasGapAfter(height, laterHeight chain.Height) bool {
	gap, found := s.ListGaps().FindNext(height)
	return found && gap.First > height && gap.First < laterHeight
}

// storeHeaviestCertificates writes those of heaviestCertificates up to maxHeight that no stored one covers. It requires writeMutex.
func (s *Store) storeHeaviestCertificates(maxHeight chain.Height) error {
	for threshold, held := range slices.Backward(s.heaviestCertificates[:]) {
		if held != nil && held.Commit.Height <= maxHeight && held.Commit.Height > s.storedHeights[threshold] {
			if err := s.storeCertificate(held); err != nil {
				return err
			}
		}
	}
	return nil
}
