# Old block files are migrated once, before the store opens

**Problem.** The repair of 2a448cc could take a forged block out of a payload and store it like a real one. The live store of 2bb55a1 handled that with 807 lines, six marker files and rules about what each earlier release had served.
Five known issues remained: a forged block that the third release had served stayed served, a killed upgrade or export lost its own evidence, and a rebuild withheld blocks that a start had served.

**Options.**

| option | verdict |
| --- | --- |
| Move the verifier as it is. | It needs the open ledger and runs between the replay's steps, so it cannot run before the stores open. The special cases stay. |
| A second verifier that rewrites each proven block. | It repeats the hash chain, certificate and outcome checks that the store has for `import`. |
| Rename every doubtful segment to an unproven file, and let the store's merge take back what is proven. | Chosen. The step is a rename, so it is restartable and needs no space, and one piece of code decides what is proven. |

**Exemptions.** With certificates as the only proof, an observer of c0ae835 would lose up to an era of reported blocks until a peer returns, and a halted network could not export its last blocks. So two kinds of segment are converted directly, because no repair can have written them: those of a home on which only c0ae835 has run, and an active segment with a certified block.
The old verifier checked the signatures in an active segment instead, which needs the ledger. A replay moves a forged block only to the start of an active segment, so a certified commit in it proves the whole segment.
The first rule was "two blocks or more", on the guess that a forged block gets no successor. A run of the code of 2a448cc refuted it: a payload can embed the previous, void block with a commit that claims outcomes. The replay then executes its unsigned transfers, and the real successor extends it, since it names only the block's id.
For the same reason a successor is a weaker proof of a ledger than a certificate. A node with such a ledger halts at the next certificate.

**The ledger.** It may have executed a forged block, so its commit must prove nothing. Rebuilding it was rejected, since a sole validator that has pruned its blocks cannot. The migration writes the highest doubtful height to `unproven-state` instead, and the store trusts a ledger at or below it only with a certificate or a successor.
The blocks up to that ledger are no gap meanwhile. Otherwise the node would fetch them by the forged commit's hash and penalize honest peers.

**Indexes** are deleted, which replaces `replaced-heights` and its five triggers.

**Refusal by earlier releases.** They know no home version, so the first write raises the version of `checkpoint`, which all three check. A segment with an unknown version would be refused sooner, but operators copy `*.blocks` for imports. Turning `lock` into a directory would refuse every command, but operators delete stale locks.
`export` of each release was run on six migrated homes: all 18 runs failed, and changed no block file.

**Found on the way.** The merge went from the highest file down, and removed each file when it was done. If a damaged block of that file proved the file below, a crash in between lost the proof. It now goes upward.

**Measured.** Seven validators and an archive were killed at 3,000 transfers/s and started with the new executable, one run each. The archive answered after 0.24 s (2bb55a1, 508 blocks) and 0.81 s (2a448cc, 4,520 blocks in 28 MB), at its old height and without a peer. No block stayed unproven.

**What remains.** A real block without a certificate before a gap cannot be told from a forged one, so it waits for its successor. 2bb55a1 served some of those; this release does not.
A home that 2a448cc has ever run on is read three times and rewritten once, including the segments that later releases wrote.

## Settings of the migration in 0.5.0

As of the commit "Record each change's gain in peak, and the new defaults".

Version 2 concerns homes that c0ae835 or 2a448cc has ever run on. Their segments have no markers, and the repair of 2a448cc could take a forged block out of a payload.

| files | become |
| --- | --- |
| Segments of a home on which only c0ae835 has run, and an active segment with a certified block. No repair has written those. | Segments with markers, up to their first damage |
| All other segments | Unproven files. That start reads them, and stores again every block that a certificate or the hash chain proves. |
| Indexes, unless only c0ae835 has run | Rebuilt |

A block without a proof stays in its file. The node requests its successor, and serves the block once that or an import proves it.
If the ledger ends at such a block, `data/blocks/unproven-state` records that. Until its certificate or successor arrives, the node reports only proven heights, a restore fetches whole chunks, and `export` refuses.

The migration needs free space for one segment. On a full disk it prunes to `storage.disk_cap` first.
