package catchup

import (
	"fmt"
	"slices"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/codec"
	"github.com/bulrush-network/bulrush/internal/storage/blockstore"
)

// archiveBatchBytes is the size at which the blocks from another archive are written as one segment.
const archiveBatchBytes = 8 << 20

// RecordPage holds canonical encodings of consecutive blocks with their outcomes, in descending order.
type RecordPage struct {
	Records [][]byte
	// Certificate is for one of the blocks, or empty. Without blocks it is one of the highest below them that the node holds.
	Certificate []byte
}

// ReadRecordPage returns up to count certified blocks from height last downward. It adds none once it has maxBytes.
func ReadRecordPage(store *blockstore.Store, last chain.Height, count uint64, maxBytes int) (page RecordPage) {
	if certifiedHeight := getCertifiedHeight(store); last > certifiedHeight || !store.HasBlock(last) {
		if certificate := findTopCertificate(store, min(last, certifiedHeight)); certificate != nil {
			page.Certificate = certificate.Append(nil)
		}
		return page
	}
	built := newResponder(store, nil).buildResponse(request{query: queryBackfill, height: last, argument: count}, maxBytes)
	for _, record := range built.records {
		page.Records = append(page.Records, record.Append(nil))
	}
	if built.certificate != nil {
		page.Certificate = built.certificate.Append(nil)
	}
	return page
}

// findTopCertificate returns a certificate near the end of the highest range of stored blocks up to last, or nil.
func findTopCertificate(store *blockstore.Store, last chain.Height) *chain.Certificate {
	held := store.ListRanges().Clip(1, last)
	if len(held) == 0 {
		return nil
	}
	top := held[len(held)-1]
	for distance := chain.Height(0); distance <= min(top.Last-top.First, maxAnchorDistance); distance = 2*distance + 1 {
		if certificate, err := store.FindCertificate(top.Last-distance, 1); err == nil && certificate.Commit.Height <= top.Last {
			return certificate
		}
	}
	return nil
}

// RecordSource returns the result of ReadRecordPage on another node, which is not trusted.
type RecordSource func(last chain.Height, count uint64) (RecordPage, error)

// FillGap stores the blocks of gap that source has, from the highest down, and returns their number.
func FillGap(config BackfillConfig, gap chain.HeightRange, source RecordSource) (storedCount int, err error) {
	for lacksTop := false; gap.First <= gap.Last; {
		batch := backfillBatch{BackfillConfig: config}
		if lacksTop || needsAnchor(config.Store, gap) {
			if batch.anchor, err = findAnchor(config, gap, source); err != nil || batch.anchor == nil {
				return storedCount, err
			}
			// The blocks above the anchor become a gap of their own.
			gap.Last = batch.anchor.Commit.Height
		}
		fetchErr := batch.fetchPages(gap, source)
		if err := batch.storeBlocks(); err != nil {
			return storedCount, err
		}
		storedCount, lacksTop = storedCount+len(batch.records), len(batch.records) == 0
		if fetchErr != nil || lacksTop && batch.anchor != nil {
			return storedCount, fetchErr
		}
		gap.Last -= chain.Height(len(batch.records))
	}
	return storedCount, nil
}

// findAnchor returns the verified certificate of one of the top maxUnanchoredGap blocks of gap. If source lacks
// those, it returns that of the highest block of gap that source holds, or nil.
func findAnchor(config BackfillConfig, gap chain.HeightRange, source RecordSource) (*chain.Certificate, error) {
	searched := chain.HeightRange{First: gap.Last - min(gap.Last-gap.First, maxUnanchoredGap-1), Last: gap.Last}
	for searched.First <= searched.Last {
		key := buildBackfillRequest(searched)
		page, err := source(key.height, key.argument)
		if err != nil {
			return nil, err
		}
		received, err := decodeRecordPage(config.Network, key, page)
		if err != nil {
			return nil, err
		}
		if len(page.Records) == 0 {
			searched.First = gap.First
		}
		if anchor := received.certificate; anchor != nil && (chain.HeightRanges{searched}).Contains(anchor.Commit.Height) {
			err := config.Network.VerifyCertificate(anchor, config.Verifier)
			return anchor, err
		} else if len(page.Records) == 0 {
			return nil, nil
		}
		searched.Last -= min(searched.Last, chain.Height(len(page.Records)))
	}
	return nil, fmt.Errorf("the source sends no certificate for the blocks %d to %d", searched.First, gap.Last)
}

func (b *backfillBatch) fetchPages(gap chain.HeightRange, source RecordSource) error {
	for size := 0; size < archiveBatchBytes && gap.First <= gap.Last && len(b.records) < maxRecordCount; {
		key := buildBackfillRequest(gap)
		page, err := source(key.height, key.argument)
		if err != nil || len(page.Records) == 0 {
			return err
		}
		received, err := decodeRecordPage(b.Network, key, page)
		if err == nil {
			err = b.addResponse(received)
		}
		if err != nil {
			return err
		}
		if size == 0 {
			if err := b.fetchTopCertificates(source); err != nil {
				// A stored block is not requested again, so it would never get its certificate.
				b.records = nil
				return err
			}
		}
		size += received.size
		gap.Last -= chain.Height(len(page.Records))
	}
	return nil
}

// fetchTopCertificates follows the first page of the batch, which has only its lowest certificate. Unless the store
// has a certificate above that page, it adds the page's higher ones, without which the top blocks have no proof.
func (b *backfillBatch) fetchTopCertificates(source RecordSource) error {
	top := b.records[0].Commit.Height
	if _, err := b.Store.FindCertificate(top+1, 1); err == nil || b.anchor != nil {
		return nil
	}
	for len(b.certificates) != 0 && b.certificates[0].Commit.Height < top {
		searched := chain.HeightRange{First: b.certificates[0].Commit.Height + 1, Last: top}
		key := buildBackfillRequest(searched)
		page, err := source(key.height, key.argument)
		if err != nil {
			return err
		}
		received, err := decodeRecordPage(b.Network, key, RecordPage{Certificate: page.Certificate})
		if err != nil || received.certificate == nil {
			return err
		}
		certificate := received.certificate
		if height := certificate.Commit.Height; !(chain.HeightRanges{searched}).Contains(height) || certificate.Commit != b.records[top-height].Commit {
			return nil
		}
		if err := b.Network.VerifyCertificate(certificate, b.Verifier); err != nil {
			return err
		}
		b.certificates = slices.Insert(b.certificates, 0, certificate)
	}
	return nil
}

func decodeRecordPage(network *chain.Network, key request, page RecordPage) (*response, error) {
	decoded := &response{request: key}
	for _, encoded := range page.Records {
		reader := codec.NewReader(encoded)
		decoded.records = append(decoded.records, blockstore.ReadRecord(reader, network))
		decoded.size += len(encoded)
		if err := reader.Finish(); err != nil {
			return nil, err
		}
	}
	reader := codec.NewReader(page.Certificate)
	if reader.Len() != 0 {
		decoded.certificate = chain.ReadCertificate(reader, network)
	}
	return decoded, reader.Finish()
}
