// Package blockstore is the block store. It keeps each executed block,
// with its outcomes and some certificates, in append-only segment files.
//
// Invariants:
//
//  1. The last stored commit is the executor's last commit.
//  2. At most one segment is active. A sealed segment is durable and immutable.
//  3. The durable checkpoint is at or below the last durable block.
//  4. Only pruning deletes an intact block, because no peer may hold it. So there may be
//     gaps, and blocks above the last commit that wait for the executor to reach them.
//  5. Every read is checked. One that finds damage turns the damaged blocks into a gap.
//  6. A segment holds only frames that this node wrote, or that selectProvenFrames accepted.
//     Other intact frames stay in unproven files, which no read uses.
//
// One goroutine appends, restores, merges and sets certificates. Prepend, Sync and the
// methods that read are safe for concurrent use.
//
// # Files
//
// Blocks are appended to segment files. FIRST.active is the segment being written; FIRST-LAST.blocks is synced and
// immutable. Heights are 16 hex digits. A segment ends at 4,096 blocks or at 1/32 of the disk cap, at most 32 MiB. The
// files checkpoint (version 3), certificate and certified-commit (version 1) have one frame each. The body of the last
// is the hash of a commit that catch-up has proven, up to which a start checks no signatures.
//
//	file   = "BRBLK"  version:1  chain id:32  marker  (marker  frame)...
//	frame  = checksum:4  body size:4  height:8  threshold:1  body
//	body   = commit, block, payload and outcomes if the threshold is 0; otherwise a certificate
//	marker = a frame without a body, with the threshold 255 and the file's secret salt as its height
//
// # Damage
//
// Segments have version 2. A payload can imitate a frame but not a marker, so after damage the node keeps the frames
// that follow a marker. If the markers are lost, it keeps those that a valid certificate, the ledger or the next
// segment proves through the hash chain.
//
// A file with other intact frames stays as *.unproven, counts toward the disk cap, and is never served. At each start
// and snapshot restore, and when the successor of a missing block arrives, the node takes from those files and from
// import the missing blocks that are now proven, checks their outcomes, and removes each file that has nothing more to
// add. Catch-up executes a proven block whose outcomes the ledger cannot check yet. If a fetched block contradicts the
// stored one before it, the blocks since the last certificate become unproven and the node stops; the next start
// replaces them.
//
// # Certificates and durability
//
// The segments keep each checkpoint's certificate, about one more per 32 blocks, one of each higher threshold per
// 1,024 blocks, and the last one before a snapshot restore. The commits' hash chain proves the blocks between them. A
// restore makes the blocks above that certificate unproven, except those that the node has reported. After a loss of
// the log, all count as reported. certificate holds the latest one and is overwritten without a sync; the write-ahead
// log has the proofs of what the node has reported. The store is synced before a checkpoint or a ledger state becomes
// durable; until then the write-ahead log holds the payloads. An observer syncs before it reports.
//
// At start the store cuts a torn tail off the active segment, and the node executes the stored blocks that follow the
// ledger's height. The frames above that height are written again, because the last process may have stopped at a
// failed sync. Segments may have gaps between them, and may overlap.
//
// # A full disk
//
// A start prunes before it writes, so a lower cap frees a full disk. If that is not enough, it keeps only the blocks
// above the ledger's stored state. Without a ledger it prunes nothing, so free some space first. It frees the start of
// their segment with a hole if that leaves space for their copy, or else moves them within the file, which is named
// *.compacting meanwhile.
package blockstore
