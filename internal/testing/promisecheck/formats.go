//go:build linux

package main

// This file implements the formats of docs/api.md and docs/ledger.md.

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
)

const (
	treasuryAddress = "42756c7275736820747265617375727900000000000000000000000000000002"
	commitSize      = 292
	headerBodySize  = 174
	keySize         = 40
	leafKeyCount    = 16
)

var outcomeCodes = map[string]byte{"applied": 1, "insufficient_funds": 2, "below_minimum_balance": 3, "account_limit_reached": 4}

// decodeHex returns the valid prefix of text. Invalid input then fails the comparison that uses it.
func decodeHex(text string) []byte {
	decoded, _ := hex.DecodeString(text)
	return decoded
}

func computeHash(domain byte, parts ...[]byte) []byte {
	digest := sha256.Sum256(append([]byte{domain}, bytes.Join(parts, nil)...))
	return digest[:]
}

func computeTransferID(chainID string, transfer Transfer) string {
	fields := decodeHex(chainID + transfer.Sender + transfer.Recipient)
	for _, value := range []uint64{transfer.Amount, transfer.PaymentID, transfer.ExpiresAt, transfer.MaxFee} {
		fields = binary.BigEndian.AppendUint64(fields, value)
	}
	reference := [33]byte{byte(len(transfer.Reference))}
	copy(reference[1:], transfer.Reference)
	return hex.EncodeToString(computeHash(0x12, fields, reference[:]))
}

func buildSigningMessage(id string) []byte { return append([]byte{0x0e}, decodeHex(id)...) }

func verifySignature(id string, transfer Transfer) bool {
	sender := decodeHex(transfer.Sender)
	return len(sender) == ed25519.PublicKeySize && ed25519.Verify(sender, buildSigningMessage(id), decodeHex(transfer.Signature))
}

// formatAddress returns the Bech32m form of a hex public key with the portable prefix "br".
func formatAddress(publicKey string) string {
	key := append(decodeHex(publicKey), 0)
	symbols := []byte{'b' >> 5, 'r' >> 5, 0, 'b' & 31, 'r' & 31}
	prefixSize := len(symbols)
	for bitIndex := 0; bitIndex < 256; bitIndex += 5 {
		symbols = append(symbols, byte(binary.BigEndian.Uint16(key[bitIndex/8:])>>(11-bitIndex%8))&31)
	}
	checksum := uint32(1)
	for _, symbol := range slices.Concat(symbols, make([]byte, 6)) {
		overflow := checksum >> 25
		checksum = checksum&(1<<25-1)<<5 ^ uint32(symbol)
		for bitIndex, generator := range []uint32{0x3b6a57b2, 0x26508e6d, 0x1ea119fa, 0x3d4233dd, 0x2a1462b3} {
			checksum ^= generator * (overflow >> bitIndex & 1)
		}
	}
	for shift := 25; shift >= 0; shift -= 5 {
		symbols = append(symbols, byte((checksum^0x2bc830a3)>>shift)&31)
	}
	address := []byte("br1")
	for _, symbol := range symbols[prefixSize:] {
		address = append(address, "qpzry9x8gf2tvdw0s3jn54khce6mua7l"[symbol])
	}
	return string(address)
}

// decoder returns zeros, and sets isInvalid, after the end of its input.
type decoder struct {
	remaining []byte
	isInvalid bool
}

func (d *decoder) readBytes(count int) []byte {
	if len(d.remaining) < count {
		d.isInvalid = true
		return make([]byte, count)
	}
	value := d.remaining[:count]
	d.remaining = d.remaining[count:]
	return value
}

func (d *decoder) readUint32() uint32 { return binary.BigEndian.Uint32(d.readBytes(4)) }

func (d *decoder) readUint64() uint64 { return binary.BigEndian.Uint64(d.readBytes(8)) }

func (d *decoder) readVarint(limit uint64) int {
	value, size := binary.Uvarint(d.remaining)
	if size <= 0 || value > limit {
		d.isInvalid = true
		return 0
	}
	d.readBytes(size)
	return int(value)
}

func (d *decoder) readList(maxCount uint64, elementSize int) [][]byte {
	return slices.Collect(slices.Chunk(d.readBytes(d.readVarint(maxCount)*elementSize), elementSize))
}

func (d *decoder) isComplete() bool { return !d.isInvalid && len(d.remaining) == 0 }

type commit struct {
	height, timeMs                     uint64
	blockID, previousHash, outcomeRoot []byte
	countAndFlag                       uint32
	sealEnd, sealRoot                  []byte
}

// decodeCommit returns zeros for the fields that encoded lacks.
func decodeCommit(encoded []byte) (decoded commit) {
	d := decoder{remaining: encoded}
	decoded.height, decoded.blockID, decoded.previousHash, decoded.outcomeRoot = d.readUint64(), d.readBytes(32), d.readBytes(32), d.readBytes(32)
	decoded.countAndFlag = d.readUint32()
	d.readBytes(8 + 32) // snapshot_height and snapshot_root
	decoded.timeMs = d.readUint64()
	d.readBytes(32 + 32) // next_validators_hash and state_root
	decoded.sealEnd, decoded.sealRoot = d.readBytes(keySize), d.readBytes(32)
	return decoded
}

func encodeKey(expiresAt uint64, id string) []byte {
	key := binary.BigEndian.AppendUint64(make([]byte, 0, keySize), expiresAt)
	return append(key, decodeHex(id)...)[:keySize]
}

func computeMerkleRoot(leaves [][]byte) []byte {
	if len(leaves) == 0 {
		return make([]byte, 32)
	}
	level := leaves
	for len(level) > 1 {
		var parents [][]byte
		for pair := range slices.Chunk(level, 2) {
			if len(pair) == 1 {
				parents = append(parents, pair[0])
			} else {
				parents = append(parents, computeHash(0x81, pair...))
			}
		}
		level = parents
	}
	return computeHash(0x82, binary.BigEndian.AppendUint32(nil, uint32(len(leaves))), level[0])
}

func verifyPath(root, node []byte, index, count uint32, path [][]byte) bool {
	if index >= count {
		return false
	}
	for last := count - 1; last > 0; index, last = index/2, last/2 {
		switch {
		case index%2 == 0 && index == last:
		case len(path) == 0:
			return false
		case index%2 == 1:
			node, path = computeHash(0x81, path[0], node), path[1:]
		default:
			node, path = computeHash(0x81, node, path[0]), path[1:]
		}
	}
	return len(path) == 0 && bytes.Equal(computeHash(0x82, binary.BigEndian.AppendUint32(nil, count), node), root)
}

func computeOutcomeLeaf(id, outcome string) []byte {
	return computeHash(0x80, decodeHex(id), []byte{outcomeCodes[outcome]})
}

func computeOutcomeRoot(entries []Entry) []byte {
	var leaves [][]byte
	for _, entry := range entries {
		leaves = append(leaves, computeOutcomeLeaf(entry.ID, entry.Outcome))
	}
	return computeMerkleRoot(leaves)
}

func computeSealLeaf(chainID string, start, end []byte, keys [][]byte) []byte {
	return computeHash(0x83, decodeHex(chainID), start, end, bytes.Join(keys, nil))
}

// computeSealRoot takes the sorted keys from start up to end.
func computeSealRoot(chainID string, start, end []byte, keys [][]byte) []byte {
	var leaves [][]byte
	for ; len(keys) > leafKeyCount; start, keys = keys[leafKeyCount], keys[leafKeyCount:] {
		leaves = append(leaves, computeSealLeaf(chainID, start, keys[leafKeyCount], keys[:leafKeyCount]))
	}
	return computeMerkleRoot(append(leaves, computeSealLeaf(chainID, start, end, keys)))
}

func verifyAbsence(chainID string, sealRoot, key, absence []byte) error {
	d := decoder{remaining: absence}
	start, end, keys := d.readBytes(keySize), d.readBytes(keySize), d.readList(leafKeyCount, keySize)
	index, count, path := d.readUint32(), d.readUint32(), d.readList(32, 32)
	switch {
	case !d.isComplete() || !verifyPath(sealRoot, computeSealLeaf(chainID, start, end, keys), index, count, path):
		return errors.New("the leaf is not under the seal root")
	case bytes.Compare(key, start) < 0 || bytes.Compare(key, end) >= 0:
		return errors.New("the leaf does not cover the key")
	case slices.ContainsFunc(keys, func(listed []byte) bool { return bytes.Equal(listed, key) }):
		return errors.New("the leaf lists the key")
	}
	return nil
}

// verifyCertificate returns the encoded commit that a quorum of validatorKeys, of equal weights, has signed.
func verifyCertificate(chainID string, validatorKeys []string, certificate []byte) ([]byte, error) {
	d := decoder{remaining: certificate}
	encodedCommit := d.readBytes(commitSize)
	finalizedAndHash := slices.Concat(decodeCommit(encodedCommit).blockID, computeHash(0x08, encodedCommit))
	var bodies [][]byte
	signerCount, previousCreator := d.readVarint(uint64(len(validatorKeys))), -1
	for range signerCount {
		bodyIndex := d.readVarint(uint64(len(bodies)))
		if bodyIndex == len(bodies) {
			bodies = append(bodies, d.readBytes(headerBodySize))
		}
		body, encodedCreator, sequence := bodies[bodyIndex], d.readBytes(2), binary.BigEndian.AppendUint32(nil, uint32(d.readVarint(1<<24)))
		unitID := computeHash(0x04, computeHash(0x03, decodeHex(chainID), body), encodedCreator, sequence, d.readBytes(32))
		creator := int(binary.BigEndian.Uint16(encodedCreator))
		switch {
		case creator <= previousCreator || creator >= len(validatorKeys):
			return nil, fmt.Errorf("creator %d follows %d, among %d validators", creator, previousCreator, len(validatorKeys))
		case !bytes.HasSuffix(body, finalizedAndHash) || !bytes.Equal(body[8:40], bodies[0][8:40]):
			return nil, fmt.Errorf("the header of creator %d has another commit or era_id", creator)
		case !ed25519.Verify(decodeHex(validatorKeys[creator]), append([]byte{0x05}, unitID...), d.readBytes(ed25519.SignatureSize)):
			return nil, fmt.Errorf("the signature of creator %d is invalid", creator)
		}
		previousCreator = creator
	}
	if !d.isComplete() || 3*signerCount <= 2*len(validatorKeys) {
		return nil, fmt.Errorf("it is malformed, or its %d signers are no quorum", signerCount)
	}
	return encodedCommit, nil
}
