# Commits that retired keys have signed

**Problem.** Keys may leak one trust period after they retire. A quorum of them can then certify any commit within the heights and times of its epoch. A history counts entries from such a commit, so the forgery also reached ranges long after that epoch.

## Options

| option | result |
| --- | --- |
| Tie the commit to the last block of its epoch, which the transition certifies | It proves nothing. The epoch hash covers the step, and the step has the last block's height and time, but not its hash. The leaked keys sign a new last block with the same `next_epoch_hash`. The optional certificate of the next era covers that hash, but a node can omit it, and its signers may have retired too. |
| Link every old commit by hashes to one that trusted keys have signed | Sound without any honest node, but linear. At 5 blocks a second, a year has 158 million headers, and an archive reads a whole block for each. |
| An accumulator of all commit hashes in each commit | Logarithmic proofs, also in files. Released clients refuse a longer commit, and validators have pruned the hashes that it would have to begin with. Not built. |
| Compare the commit at all listed nodes | One call per archive. One honest archive then prevents a wrong result, but cannot say which commit is true. |
| Choose between link and comparison by the commit's height or time, and compare only the signed commit | Failed: [the forger chooses all three](../bugs/retired-keys-chose-their-check.md). |
| Accept an expiry after a comparison that at least one node has served | That node can be the forger's second URL. |
| Settle a conflict by bisection between the two nodes | About 30 calls, if both respond. A node that stops responding may be an honest archive of a height range, so a hostile one can always force the linear case. Not built. |
| Refuse a file of retired keys under an explicit anchor | It would close the gap for that verifier, but refuses honest files of earlier releases, which have the same form. Not built. |

## Decision

The *trusted height* follows the last epoch of which over a third of the weight retired more than a trust period ago. With less, leaked and Byzantine keys together are no quorum. So a change of the fee, or a few rotations, cost nothing.

1. A commit up to 8,192 blocks below that height is linked. That is the length of the longest commit chain that a node serves anyway.
2. A history, statement or past balance that starts there or later links its earlier state and its entries, however old they are. TypeScript, which has only deposit streams, filters blocks instead.
3. Any older commit is compared at every listed node. Of a chain, a descent or a page, each node compares the highest commit that it proves, whose hash covers the lower ones. A certificate for another commit proves the leak, and a link then decides. A node that has pruned the height or is silent for 4 s is skipped for 30 s.
4. The activation state is never taken from such a commit, since every later one proves it.
5. An expiry and every outcome but `applied` permit a second payment, so they are linked at any distance.
6. An `applied` transfer and a search by time are compared only if `expires_at`, or the time, precedes the linked commit 8,192 blocks below the trusted height. The caller fixes both values.

A chain from a node is checked for its first height before any of this. Otherwise a node could respond to the query for the trusted commit with an old one, whose check repeats that query.

## Costs

These are counts, not measurements. No read changes before a third of the weight has been retired for a trust period.

- A read near the trusted height downloads up to 8,192 headers once per client, and fails if no listed node has them.
- A range that starts up to a day after it downloads up to a day of headers. An archive without a state of that day costs more.
- The expiry or rejection of an old transfer takes every header up to the trusted height. For a very old one, that exceeds the timeout, and the result is `unknown` (`TestKnownIssueOldExpiryNeedsEveryLaterHeader`).
- An old `applied` transfer or time needs the 8,192 headers too.
- An older chain or page takes two further calls per listed archive, up to 15 at the end of its range, and a silent node costs 4 s in every 34.
- After a proved leak, a read of a distant commit can exceed its timeout. The client keeps the descent, so a repeated call continues it.

## What remains

- **A distant read, and no honest archive for some heights.** A forger can place an `applied` result, a time or a state at such a height. The two branches have equally valid signatures, so only the link or the accumulator can tell them apart. `TestKnownIssueDistantCommitOfRetiredKeysNeedsAnHonestArchive` shows it.
- **Files.** An honest file of an earlier release and a forged one differ only in commits that the same keys have signed. A verifier that accepts the first, without a node, accepts the second. One from the genesis cannot even tell that the file omits transitions.
  Both verifiers now require that the entries lead from the earlier balance to the later one. If trusted keys have signed the later state and the cutoff, a forger can then no longer choose the balance, but can still omit an entry.
