// Package wal implements the write-ahead log.
//
// # Files
//
// The log has one batch per sync. The file log holds the era's first batch and is replaced atomically, with a new salt
// at each era change. log.batches holds the later batches, from the offset at which the first ends. Each era
// overwrites it in place, so a sync changes no file metadata. It grows by up to 16 MiB at a time, and is halved after
// several eras that used under a third of it. A running validator first appends a batch that starts with four bytes ff
// and supersedes all earlier ones. A few rounds later it replaces log, whose first batch then has all records since.
//
//	log    = "BRWAL"  version:1  salt:8  checksum:4  batch  size of log.batches:8  checksum:4
//	batch  = salt:8  own offset:8  body size:4  body checksum:4  header checksum:4  record...
//	record = size:4  kind:1  content
//
// A sync writes the batch, calls fdatasync, and then writes a marker at offset 0 of log.batches: the new end offset, a
// checksum of the salt and that offset, and a checksum of those 12 bytes. So a batch header or the marker proves that
// everything before it was synced. The salt is secret, so a payload cannot imitate a header. Two stamps follow the
// marker, each the complement of a salt and a checksum. A new salt is stamped before log gets it, so export and a
// start detect a log.batches that is zeroed or from an earlier era. The file end-offset gets a copy of each marker,
// which reveals an older log.batches of the same era. It is synced only at a clean stop, so after a power loss it may
// be outdated, which is no damage.
//
// # Recovery
//
//   - An invalid batch with no valid header or marked offset after it is a torn write, which was never sent. A start
//     overwrites it, and writes the last valid batch again, since Linux marks pages clean after a failed sync.
//   - Synced data is lost if an invalid batch precedes a valid header or either marked offset, if log is invalid, if
//     log.batches is below its recorded size, or if a file is missing.
//
// A failed write or sync stops the node. The log cannot tell a torn write from damage to its last batch if a power
// loss has taken the last marker. The start-up query detects that if a peer that responds holds a lost unit.
//
// The format version is 2. In version 1, log holds all batches; it is migrated when it is opened.
//
// # Record kinds
//
// Packages replica and consensus define the records:
//
//   - 0: Record 12 or 13 with the creator and sequence of each signer, whose unit is in an earlier record 16.
//   - 1: What outlives an era: chain id, key, checkpoint, each validator's highest header, evidence, final heights.
//   - 2, 8, 9, 10: Only from earlier releases: abstentions and start ids, which decide whether the home owns the
//     wildcard lease.
//   - 3: A validated payload.
//   - 4: Raised final heights.
//   - 5: Evidence that a node got while it followed certified blocks.
//   - 6: The home id, any override, and the identity of the files log.batches and identity. Each start replaces the
//     latter, so an older backup is a copy however it is restored.
//   - 7, 11: A confirmed move, and the end of a rebuild.
//   - 12, 13: A certificate or summit proof that is the highest of its threshold. A new log repeats those that still
//     are.
//   - 14: Whether the node has lost data and not caught up since, and the height at which it last caught up after a
//     loss.
//   - 15: In an observer, the identity of the files identity and log.batches, which shows a restore.
//   - 16: Accepted units, columns, evidence and tip proofs, in the encoding of the peer protocol.
//   - 17: An endorsed tip set.
//   - 18: Thresholds that blocks have reached.
package wal
