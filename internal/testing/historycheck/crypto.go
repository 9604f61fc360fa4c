//go:build linux

package main

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"slices"
)

// This file implements "Signing" and "Proof format" of docs/api.md and "Expiry proofs" of
// docs/ledger.md for rules version 2, without the code of the product.

const commitTimeOffset = 8 + 32 + 32 + 32 + 4 + 8 + 32
const commitSize = commitTimeOffset + 8 + 32 + 32 + 8 + 32 + 32
const sealKeySize = 8 + 32
const bodySize = 8 + 32 + 4 + 1 + 1 + 4*32

var outcomeNames = []string{"", "applied", "insufficient_funds", "below_minimum_balance", "account_limit_reached"}

func decodeHex(text string) []byte { decoded, _ := hex.DecodeString(text); return decoded }

func computeHash(domain byte, parts ...[]byte) []byte {
	digest := sha256.Sum256(append([]byte{domain}, bytes.Join(parts, nil)...))
	return digest[:]
}

func computeTransferID(chainID string, transfer *Transfer) string {
	var fields []byte
	for _, integer := range []uint64{transfer.Amount, transfer.PaymentID, transfer.ExpiresAt, transfer.MaxFee} {
		fields = binary.BigEndian.AppendUint64(fields, integer)
	}
	reference := [1 + 32]byte{byte(len(transfer.Reference))}
	copy(reference[1:], transfer.Reference)
	return hex.EncodeToString(computeHash(0x12, decodeHex(chainID), decodeHex(transfer.Sender), decodeHex(transfer.Recipient), fields, reference[:]))
}

func verifyTransferSignature(id string, transfer *Transfer) bool {
	return ed25519.Verify(decodeHex(transfer.Sender), append([]byte{0x0e}, decodeHex(id)...), decodeHex(transfer.Signature))
}

func hashLeaf(id, outcome string) []byte {
	return computeHash(0x80, decodeHex(id), []byte{byte(slices.Index(outcomeNames, outcome))})
}

func getCommitHeight(commit []byte) uint64 { return binary.BigEndian.Uint64(commit) }

func getCommitTimeMs(commit []byte) uint64 { return binary.BigEndian.Uint64(commit[commitTimeOffset:]) }

// getCommitEpoch returns 0 for a commit without an epoch field.
func getCommitEpoch(commit []byte) int {
	if len(commit) == commitSize {
		return 0
	}
	return int(binary.BigEndian.Uint32(commit[commitSize:]))
}

// getSealEnd returns the first key that commit has not sealed.
func getSealEnd(commit []byte) []byte { return commit[commitSize-32-sealKeySize : commitSize-32] }

func getSealKey(id string, transfer *Transfer) []byte {
	return append(binary.BigEndian.AppendUint64(nil, transfer.ExpiresAt), decodeHex(id)...)
}

func computeOutcomeRoot(entries []Entry) []byte {
	if len(entries) == 0 {
		return make([]byte, 32)
	}
	var level [][]byte
	for _, entry := range entries {
		level = append(level, hashLeaf(entry.ID, entry.Outcome))
	}
	for len(level) > 1 {
		var next [][]byte
		for pair := range slices.Chunk(level, 2) {
			if len(pair) == 1 {
				next = append(next, pair[0])
			} else {
				next = append(next, computeHash(0x81, pair...))
			}
		}
		level = next
	}
	return computeHash(0x82, binary.BigEndian.AppendUint32(nil, uint32(len(entries))), level[0])
}

func verifyOutcome(commit []byte, id, outcome string, index int, path []string) bool {
	return verifyPath(commit[72:104], hashLeaf(id, outcome), index, binary.BigEndian.Uint32(commit[104:])&^(3<<30), path)
}

// verifyAbsence reports whether absence shows that commit has sealed key, and that no block has ordered it.
func verifyAbsence(chainID string, commit, key, absence []byte) (isValid bool) {
	defer func() { isValid = recover() == nil && isValid }()
	reader := &byteReader{absence}
	start, end, keys := reader.readBytes(sealKeySize), reader.readBytes(sealKeySize), reader.readBytes(sealKeySize*reader.readVarint())
	index, count := binary.BigEndian.Uint32(reader.readBytes(4)), binary.BigEndian.Uint32(reader.readBytes(4))
	var path []string
	for range reader.readVarint() {
		path = append(path, hex.EncodeToString(reader.readBytes(32)))
	}
	for listed := range slices.Chunk(keys, sealKeySize) {
		requireProof(!bytes.Equal(listed, key), "the seal lists the key")
	}
	return len(reader.remaining) == 0 && bytes.Compare(start, key) <= 0 && bytes.Compare(key, end) < 0 &&
		verifyPath(commit[commitSize-32:commitSize], computeHash(0x83, decodeHex(chainID), start, end, keys), int(index), count, path)
}

func verifyPath(root, node []byte, index int, leafCount uint32, path []string) bool {
	for last := int(leafCount) - 1; last > 0; index, last = index/2, last/2 {
		if index%2 == 0 && index == last {
			continue
		}
		if len(path) == 0 {
			return false
		}
		if index%2 == 1 {
			node = computeHash(0x81, decodeHex(path[0]), node)
		} else {
			node = computeHash(0x81, node, decodeHex(path[0]))
		}
		path = path[1:]
	}
	return len(path) == 0 && bytes.Equal(computeHash(0x82, binary.BigEndian.AppendUint32(nil, leafCount), node), root)
}

// byteReader panics at the end of its input.
type byteReader struct{ remaining []byte }

func (r *byteReader) readBytes(count int) []byte {
	value := slices.Clip(r.remaining)[:count]
	r.remaining = r.remaining[count:]
	return value
}

func (r *byteReader) readCommit() []byte {
	if r.remaining[104]>>6 == 3 {
		return r.readBytes(commitSize + 4)
	}
	return r.readBytes(commitSize)
}

func (r *byteReader) readVarint() int {
	value, size := binary.Uvarint(r.remaining)
	r.readBytes(size)
	return int(value)
}

type header struct {
	body, unitID      []byte
	creator, sequence int
}

func requireProof(condition bool, message string) {
	if !condition {
		panic(message)
	}
}

func (r *Record) readHeader(set ValidatorSet, reader *byteReader, body []byte) header {
	creator, sequence, previous, signature := reader.readBytes(2), reader.readVarint(), reader.readBytes(32), reader.readBytes(64)
	unitID := computeHash(0x04, computeHash(0x03, decodeHex(r.ChainID), body), creator, binary.BigEndian.AppendUint32(nil, uint32(sequence)), previous)
	decoded := header{body, unitID, int(binary.BigEndian.Uint16(creator)), sequence}
	if key := set[decoded.creator].PublicKey + string(unitID) + string(signature); !r.verifiedSignatures[key] {
		requireProof(ed25519.Verify(decodeHex(set[decoded.creator].PublicKey), append([]byte{0x05}, unitID...), signature), "invalid header signature")
		r.verifiedSignatures[key] = true
	}
	return decoded
}

func (r *Record) readHeaders(set ValidatorSet, reader *byteReader) (headers []header) {
	var bodies [][]byte
	for index := range reader.readVarint() {
		bodyIndex := reader.readVarint()
		if bodyIndex == len(bodies) {
			bodies = append(bodies, reader.readBytes(bodySize))
		}
		headers = append(headers, r.readHeader(set, reader, bodies[bodyIndex]))
		requireProof(index == 0 || headers[index-1].creator < headers[index].creator, "creators do not ascend")
	}
	return headers
}

// verifyCommitChain returns all commits of the chain, the signed one included, and the proved threshold.
func (r *Record) verifyCommitChain(chain *CommitChain) (commits [][]byte, threshold int, err error) {
	defer func() {
		if failure := recover(); failure != nil {
			err = fmt.Errorf("%v", failure)
		}
	}()
	requireProof((len(chain.Certificate) == 0) != (len(chain.SummitProof) == 0), "expected exactly one of certificate and summit_proof")
	reader := &byteReader{slices.Concat(chain.Certificate, chain.SummitProof)}
	commit := reader.readCommit()
	set := r.findSet(commit)
	total := set.getTotalWeight()
	commitHash := computeHash(0x08, commit)
	commits = append(slices.Clone(chain.Commits), commit)
	for index := 1; index < len(commits); index++ {
		requireProof(bytes.Equal(commits[index][40:72], computeHash(0x08, commits[index-1])), "commits are not consecutive")
	}
	if len(chain.Certificate) > 0 {
		weight, headers := 0, r.readHeaders(set, reader)
		for _, signed := range headers {
			requireProof(bytes.Equal(signed.body[8:40], headers[0].body[8:40]) && bytes.Equal(signed.body[110:142], commit[8:40]) && bytes.Equal(signed.body[142:], commitHash), "header names another commit")
			weight += set[signed.creator].Weight
		}
		requireProof(len(reader.remaining) == 0 && 3*weight > 2*total, "certificate is no quorum")
		return commits, 100 * (3*weight - total) / (3 * total), nil
	}
	bannedWeight := 0
	if reader.readBytes(1)[0] == 1 {
		reader.readBytes(8 + 32 + 8 + 32 + 4 + 2 + 32 + 4)
		for range 2 * reader.readVarint() {
			r.readHeader(set, reader, reader.readBytes(bodySize))
		}
		flags := reader.readVarint()
		if flags>>32 == 1 {
			flags &^= 1 << 32
			reader.readBytes(32 + 32)
			requireProof(reader.readVarint() == len(set), "the block has another validator count")
		}
		for _, validator := range set {
			if reader.readBytes(3)[0] == 1 {
				bannedWeight += validator.Weight
			}
		}
		requireProof(flags>>2 == 2, "the block is not of rules version 2")
		reader.readBytes(reader.readVarint())
		reader.readBytes(8)
		for range reader.readVarint() {
			reader.readBytes(2)
			reader.readVarint()
			reader.readBytes(32)
			reader.readVarint()
			reader.readBytes(64)
		}
		reader.readBytes(32)
		reader.readBytes(32)
	}
	attestation := reader.readBytes(reader.readVarint())
	proposal := r.readHeader(set, reader, reader.readBytes(bodySize))
	confirmations := r.readHeaders(set, reader)
	requireProof(len(reader.remaining) == 0 && proposal.body[44] == 0, "malformed summit proof")
	claims := &byteReader{attestation}
	claimSize := 73 + (len(set)+7)/8
	claim := claims.readBytes(claimSize)
	for !bytes.Equal(claim[:32], commit[8:40]) {
		claim = claims.readBytes(claimSize)
	}
	requireProof(bytes.Equal(claim[32:64], commitHash), "claim names another commit")
	getMemberWeight := func(index int) int { return int(claim[73+index/8]>>(index%8)&1) * set[index].Weight }
	confirmedWeight := 0
	for _, signed := range confirmations {
		requireProof(signed.creator != proposal.creator && signed.body[44] == 1 && bytes.Equal(signed.body[8:40], proposal.body[8:40]) &&
			bytes.Equal(signed.body[46:78], computeHash(0x11, proposal.unitID, attestation)), "invalid confirmation")
		confirmedWeight += getMemberWeight(signed.creator)
	}
	quorum := min(int(binary.BigEndian.Uint64(claim[65:])), confirmedWeight+getMemberWeight(proposal.creator))
	requireProof(3*quorum > 2*total, "summit is no quorum")
	d := 2*quorum + bannedWeight - total
	return commits, min(100*(bannedWeight+d-d>>claim[64])/total, 100*(3*(bannedWeight+quorum)-total)/(3*total), 100*(bannedWeight+confirmedWeight)/total), nil
}

func (r *Record) verifyEvidence(evidence Evidence) (isValid bool) {
	defer func() { isValid = recover() == nil && isValid }()
	set, reader := r.listSets()[0], &byteReader{evidence.Record}
	first := r.readHeader(set, reader, reader.readBytes(bodySize))
	second := r.readHeader(set, reader, reader.readBytes(bodySize))
	return first.creator == evidence.ValidatorIndex && first.creator == second.creator && first.sequence == second.sequence && !bytes.Equal(first.unitID, second.unitID)
}
