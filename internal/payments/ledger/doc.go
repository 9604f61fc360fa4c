// Package ledger executes transfers and stores the accounts.
//
// The state is a set of immutable mapped files plus in-memory overlays with the accounts that
// changed since. A background flush writes an overlay as sorted deltas, and merges a few older
// files. There is no redo log, because the block store executes the blocks above the newest stored
// state again after a restart.
//
// # Speculation
//
// A block is computed on top of its unexecuted ancestors, which gives its commit before it is final. Only provisional
// results see that state, and a final block is not executed again. Speculation stops 16 blocks ahead, at an unknown
// snapshot root, and at the activation of rules version 2. From 1,024 transfers on, the parts of a block's execution
// use several cores.
//
// # Files
//
// A shard has 2^20 accounts, and a chunk 512 KiB. States share unchanged files.
//
//   - address-table: addresses in index order; append-only. Bytes: 36 per account.
//   - base-ID, delta-ID: the records of a shard; its changed records, sorted. Bytes: 16.5 per account; 23 per change.
//   - index-ID: hashes of addresses with their indexes, sorted. Bytes: 9 per account.
//   - replay-ID: the replay set, or its changed seconds. Bytes: 33 per id.
//   - changes-ID: one level of the recent changes. Bytes: 21 per account, 37 more per new one.
//   - head-HEIGHT, layout-ID: a commit, its roots, files and chunk hashes. Bytes: 3,000 per million accounts.
//   - address-set: a cache of the address set. Bytes: up to 2 MiB.
//   - import-*: the files of an earlier state, while ImportState copies them.
//   - restore-*: a snapshot being downloaded. Bytes: 16.5 per account, 32 per id.
//
// # Flushes
//
// A flush starts at every snapshot height, and after 400,000 changed accounts, 1 million entries, half as many in
// 30 s or more, or 4,096 blocks. While none runs, 100,000 entries suffice if the recent changes have at most 64 bytes for
// each. Each later block releases an equal part of its work.
//
// A flush writes one delta per changed shard, which absorbs older ones until the next is three times as large; deltas
// of a quarter of the shard become a new base. Each file varies these limits at random, so nodes merge at different times.
//
// A snapshot's root enters the commits half an interval later. Its flush hashes only the changed leaves of a chunk
// with few changes, at half a byte of memory per account. The first one after a start or a restore reads every changed
// chunk. Execution waits only for an overdue root, or for a third unfinished flush
// (bulrush_ledger_flush_wait_seconds_total).
//
// # Recovery and damage
//
// There is no redo log. A start maps the newest state, and executes the later blocks again. It reads the records into
// the page cache in the background, and also the addresses of a state of up to 1 GiB and an index of up to 4 million
// accounts. A larger index of up to 16 million gets a Bloom filter instead. Blocks keep marking those pages as used.
// With a state of up to 1 GiB, more than 1,024 entries wait for that preload, and evicted pages are read again in runs.
//
// Every read checks a CRC-32C over 32 to 128 bytes; nothing scans for damage. After a mismatch all reads of accounts
// fail, and at the next block the node logs the damage, renames the files to damaged-* and rebuilds from
// its blocks and peers. It deletes those files once it has their height again. More damage within an hour stops the
// node, as does a disk cap without room for both ledgers. Damage that only earlier states see costs only those. A
// rebuilt ledger has only the daily snapshots that it executes again, or that ImportState copies from a second one.
//
// The first release's files addresses and state-HEIGHT are converted at the first start, which needs 100 bytes of free
// disk per account and resumes after an interruption. The directory state-18446744073709551615 then makes that release
// fail before it changes anything.
//
// # Snapshot format
//
//	manifest = header | the hashes of the address and record chunks
//	header   = u8 version (2) | chain_id | commit | u32 account_count | u32 checkpoint_account_count | u64 checkpoint_snapshot_height
//	           | roots | address set root | varint size of the replay set | the hashes of its chunks
//
// The addresses, the records and the replay set each start a new chunk. Before rules version 2 the version is 1, the
// header ends before the roots, and the root is the SHA-256 digest of a domain byte and the manifest.
//
// # Restores
//
// A restore requests only the chunks whose hashes differ. Each stored record is stamped with the period of 1,024
// blocks of its last change, so a peer sends only those that changed after the requester's height. Differences of up
// to 32 KiB per chunk, and 16 MiB in all, become deltas. Larger ones go to restore files. Both survive a restart, and
// those files a change of snapshot too. The replay set comes last.
//
// # Limits
//
//   - The recent changes take 22 bytes per account that changed in the last 0.5 to 1.5 snapshot intervals, and 38 more per
//     new one. Each of the 512 runs of the last levels moves from memory to an unlinked file at 128 KiB.
//     Each of three overlays takes up to 22 MB.
//   - Senders who use only accounts with one key prefix concentrate the state root's work: at worst, one block in 16
//     merges the changes of 128.
//   - The address set takes 0.2 µs per account at the first start, and whenever its buckets double.
//   - Whoever creates 32,000 accounts in one bucket makes its proofs of absence exceed their limit of 1 MiB.
//   - The address table reserves 9 GiB of address space. Under ulimit -v it takes twice its size, and a node that
//     outgrows that must be started again.
package ledger
