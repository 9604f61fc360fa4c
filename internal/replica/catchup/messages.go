// Package catchup brings a node to the latest certified block without any old
// unit, and serves the nodes that do so. Both sides are deterministic.
//
// The client fetches, from peers that it never trusts:
//
//  1. a certificate and the hash chain of commits from its own last commit up to it;
//  2. the blocks of those commits, in ranges, from many peers at once;
//  3. instead, if the blocks are pruned or too many, the snapshot that the latest certificate commits to;
//  4. at the end of the chain, the new certificates and blocks that one peer pushes.
package catchup

import (
	"encoding/binary"
	"fmt"
	"time"

	"github.com/bulrush-network/bulrush/internal/chain"
	"github.com/bulrush-network/bulrush/internal/chain/codec"
	"github.com/bulrush-network/bulrush/internal/peer/transport"
	"github.com/bulrush-network/bulrush/internal/storage/blockstore"
)

// query says which data a request selects. Added to the first request or response kind, it is the message's kind.
type query byte

// The values are part of the peer protocol.
const (
	// queryRange requests only the stored range, which every response carries.
	queryRange query = iota
	// queryCommits requests the commits from height up to a certificate, and a checkpoint of era argument or later.
	queryCommits
	// queryBlocks requests up to argument records from height upward.
	queryBlocks
	// queryBackfill requests up to argument records from height downward, and a certificate of one of them.
	// If argument is 0, it requests the nearest certificate at or above height.
	queryBackfill
	// queryManifest requests the manifest of the snapshot at height.
	queryManifest
	// queryChunk requests chunk argument of the snapshot at height.
	queryChunk
	// querySubscribe requests pushes: responses as to queryCommits, with the blocks. Height 0 ends the subscription.
	querySubscribe
	// queryCredit allows argument more bytes of pushes. It has no response.
	queryCredit
	// queryPadding requests argument zero bytes, by which the client measures its link.
	queryPadding
	queryCount
)

const (
	// maxCommitCount limits one chain of commits, and targetCommitCount is its usual length.
	maxCommitCount    = 16384
	targetCommitCount = 1024
	maxRecordCount    = 1024
	maxPaddingBytes   = 512 << 10
	// recordOverhead is about the size of a record without content.
	recordOverhead = 320
)

type request struct {
	query    query
	height   chain.Height
	argument uint64
	// baseHeight is the height of the state that the client has. Only queryChunk has it.
	baseHeight chain.Height
}

func (r request) appendFields(buffer []byte, firstKind byte) []byte {
	buffer = binary.BigEndian.AppendUint64(append(buffer, firstKind+byte(r.query)), uint64(r.height))
	buffer = binary.BigEndian.AppendUint64(buffer, r.argument)
	if r.query == queryChunk {
		buffer = binary.BigEndian.AppendUint64(buffer, uint64(r.baseHeight))
	}
	return buffer
}

func (r request) encodeMessage() []byte {
	return r.appendFields(nil, transport.FirstCatchUpRequestKind)
}

func readRequest(reader *codec.Reader, firstKind byte) request {
	kind := reader.ReadUint8()
	if query(kind-firstKind) >= queryCount {
		reader.Failf("unknown catch-up message kind %d", kind)
	}
	decoded := request{query: query(kind - firstKind), height: chain.Height(reader.ReadUint64()), argument: reader.ReadUint64()}
	if decoded.query == queryChunk {
		decoded.baseHeight = chain.Height(reader.ReadUint64())
	}
	return decoded
}

func decodeRequest(encoded []byte) (request, error) {
	reader := codec.NewReader(encoded)
	decoded := readRequest(reader, transport.FirstCatchUpRequestKind)
	return decoded, reader.Finish()
}

// readResponseKey returns the request that a response repeats.
func readResponseKey(encoded []byte) request {
	return readRequest(codec.NewReader(encoded), transport.FirstCatchUpResponseKind)
}

// response leaves empty whatever the server does not hold or the query does not select.
type response struct {
	request
	// retryAfter is nonzero in a refusal, which has no other content. It is sent in milliseconds.
	retryAfter time.Duration
	// size is that of the decoded message.
	size int
	// earliest and last are the server's own claim of its certified range.
	earliest, last chain.Height
	checkpoint     *chain.Checkpoint
	certificate    *chain.Certificate
	commits        []chain.Commit
	records        []*blockstore.Record
	// content is a manifest, a chunk, padding or the server's lag.
	content []byte
}

func (r *response) encodeMessage() []byte {
	size := 128 + len(r.content) + len(r.commits)*chain.MaxCommitSize
	for _, record := range r.records {
		size += getRecordSize(record)
	}
	buffer := r.appendFields(make([]byte, 0, size), transport.FirstCatchUpResponseKind)
	buffer = binary.BigEndian.AppendUint32(buffer, uint32(r.retryAfter.Milliseconds()))
	buffer = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(buffer, uint64(r.earliest)), uint64(r.last))
	buffer = codec.AppendBool(buffer, r.checkpoint != nil)
	if r.checkpoint != nil {
		buffer = r.checkpoint.Append(buffer)
	}
	buffer = codec.AppendBool(buffer, r.certificate != nil)
	if r.certificate != nil {
		buffer = r.certificate.Append(buffer)
	}
	buffer = codec.AppendCount(buffer, len(r.commits))
	for index := range r.commits {
		buffer = r.commits[index].Append(buffer)
	}
	buffer = codec.AppendCount(buffer, len(r.records))
	for _, record := range r.records {
		buffer = record.Append(buffer)
	}
	return codec.AppendPrefixed(buffer, r.content)
}

// decodeResponse returns an error that wraps chain.ErrLaterEpoch for data that may need the validator set of an
// unknown epoch to be decoded. An honest peer sends such data if its notice of that epoch was lost.
func decodeResponse(network *chain.Network, encoded []byte) (*response, error) {
	reader := codec.NewReader(encoded)
	decoded := &response{
		request:    readRequest(reader, transport.FirstCatchUpResponseKind),
		retryAfter: time.Duration(reader.ReadUint32()) * time.Millisecond, size: len(encoded),
		earliest: chain.Height(reader.ReadUint64()), last: chain.Height(reader.ReadUint64()),
	}
	mayNeedLaterEpoch := false
	if reader.ReadBool() {
		decoded.checkpoint = chain.ReadCheckpoint(reader, network)
		// The commit, which names the epoch, follows the block.
		mayNeedLaterEpoch = reader.Err() != nil && decoded.checkpoint.Block.Era > network.FirstEra
	}
	if reader.ReadBool() {
		decoded.certificate = chain.ReadCertificate(reader, network)
		mayNeedLaterEpoch = decoded.certificate.Commit.Epoch > network.Epoch
	}
	for range reader.ReadCount(maxCommitCount, chain.MinCommitSize) {
		decoded.commits = append(decoded.commits, chain.ReadCommit(reader))
	}
	for range reader.ReadCount(maxRecordCount, chain.MinCommitSize) {
		record := blockstore.ReadRecord(reader, network)
		decoded.records, mayNeedLaterEpoch = append(decoded.records, record), mayNeedLaterEpoch || record.Commit.Epoch > network.Epoch
	}
	decoded.content = reader.ReadPrefixed(transport.MaxMessageSize)
	err := reader.Finish()
	if err != nil && mayNeedLaterEpoch {
		err = fmt.Errorf("%w: %w", chain.ErrLaterEpoch, err)
	}
	return decoded, err
}

// getRecordSize estimates the encoded size of record.
func getRecordSize(record *blockstore.Record) int {
	return recordOverhead + len(record.Payload) + len(record.Outcomes) + record.Block.EstimateListsSize()
}
