package catchup

import (
	"math"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/replica/application"
	"github.com/bulrush-network/bulrush/internal/storage/blockstore"
)

// responder builds responses from a store. It belongs to one goroutine.
type responder struct {
	store     *blockstore.Store
	reader    *blockstore.Reader
	snapshots application.Executor
}

func newResponder(store *blockstore.Store, snapshots application.Executor) responder {
	return responder{store: store, reader: store.NewReader(), snapshots: snapshots}
}

func getCertifiedHeight(store *blockstore.Store) chain.Height {
	if certificate := store.GetLatestCertificate(); certificate != nil {
		return certificate.Commit.Height
	}
	return 0
}

// buildResponse adds no record once it has maxBytes of them. It treats data that
// cannot be read as data that is not held, so the client turns to another peer.
func (r responder) buildResponse(received request, maxBytes int) *response {
	built := &response{request: received, earliest: r.store.GetEarliestHeight(), last: getCertifiedHeight(r.store)}
	isMissing := false
	switch received.query {
	case queryCommits:
		r.readCommits(built)
		isMissing = len(built.commits) == 0
	case querySubscribe:
		r.readCommits(built)
		r.readRecords(built, uint64(len(built.commits)), maxBytes)
	case queryBlocks:
		r.readRecords(built, received.argument, maxBytes)
		isMissing = len(built.records) == 0
	case queryBackfill:
		r.readRecords(built, received.argument, maxBytes)
		r.readBackfillCertificate(built)
	case queryPadding:
		built.content = make([]byte, min(received.argument, uint64(maxBytes)))
	case queryManifest:
		built.content, _ = r.snapshots.ReadSnapshotManifest(received.height)
		isMissing = len(built.content) == 0
	case queryChunk:
		index := int(min(received.argument, math.MaxInt32))
		built.content, _ = r.snapshots.ReadSnapshotChunk(received.height, index, received.baseHeight)
		isMissing = len(built.content) == 0
	}
	if latest := r.store.GetLatestCertificate(); latest != nil && latest.Commit.SnapshotHeight >= received.height {
		// A client must learn of a later snapshot while the blocks up to it are still stored.
		if isMissing || (received.query == queryChunk && latest.Commit.SnapshotHeight > received.height) {
			built.certificate = latest
		}
	}
	return built
}

func (r responder) readCommits(built *response) {
	checkpoint := r.store.GetLatestCheckpoint()
	if checkpoint != nil && uint64(checkpoint.Block.Era) >= built.argument {
		built.checkpoint = checkpoint
	}
	first, certificate := built.height, r.store.GetLatestCertificate()
	if certificate == nil || certificate.Commit.Height < first || !r.store.HasBlock(first) {
		return
	}
	// Below a gap, the nearest certificate is the one most likely to precede it.
	if first < built.earliest {
		certificate, _ = r.reader.FindCertificate(first, 1)
	} else if certificate.Commit.Height-first > targetCommitCount {
		certificate, _ = r.reader.FindCertificate(first+targetCommitCount, 1)
	}
	if certificate == nil || certificate.Commit.Height-first >= maxCommitCount {
		return
	}
	if commits, err := r.reader.ReadCommits(first, certificate.Commit.Height); err == nil {
		built.certificate, built.commits = certificate, commits
	}
}

func (r responder) readRecords(built *response, count uint64, maxBytes int) {
	height, size := built.height, 0
	for uint64(len(built.records)) < min(count, maxRecordCount) && size < maxBytes {
		record, err := r.reader.ReadRecord(height)
		if err != nil {
			return
		}
		if built.query == queryBackfill {
			height--
		} else {
			// The client executes these blocks itself.
			height, record.Outcomes = height+1, nil
		}
		built.records = append(built.records, record)
		size += getRecordSize(record)
	}
}

func (r responder) readBackfillCertificate(built *response) {
	if built.argument == 0 && r.store.HasBlock(built.height) {
		built.certificate, _ = r.reader.FindCertificate(built.height, 1)
	}
	if len(built.records) == 0 {
		return
	}
	certificate, err := r.reader.FindCertificate(built.records[len(built.records)-1].Commit.Height, 1)
	if err == nil && certificate.Commit.Height <= built.height {
		built.certificate = certificate
	}
}
