# Who may sign: one state machine under leases

## Problem

In 2bb55a1 a node inferred by itself whether it was the only signer. Permission to sign was 14 conditions in three functions, fed by start ids, registrations,
confirmations, takeovers, fences and pause detection. Nineteen known issues had that cause. The worst: two of four validators restored from backups
while a third was down confirmed each other as moved, replaced a final payment, and were banned.

## Decision

The chain grants the right to sign ([leases-in-blocks.md](leases-in-blocks.md)), and `internal/signing` holds the key behind six named states and four timers.
It has no I/O, so text transcripts test it, and a seeded hostile environment runs three hosts of one key against it. That environment finds a double signature only with
a disk image in a stall, as the exhaustive model of the rules did. In the restore above, the chain now waits and the payment stays final.

## Where the code departs from the modeled rules

| rule as modeled | as built | why |
| --- | --- | --- |
| A process resumes if responders that *cannot sign* weigh a third. | Responders that *hold no lease* count, resumed ones included. | Otherwise resumption stops at a bare quorum: at a genesis of four, the last validator sees three signers and waits, and one failure stalls the chain. Reports are not part of the safety proof. |
| A holder is silent after 32 rounds. | After 2 s and 8 blocks. | 32 idle rounds take 8 s, and 32 busy ones 160 ms, less than a pause of the garbage collector plus a poll. Time alone would move the lease after every stall. A new holder gets 5 s for its first unit, because it must first reconnect to every peer (reasoned, not observed). |
| An override names one era. | It names the lease in force in the log's era, and a later lease of the home that was copied. | The first form failed in the simulator: the original's request was ordered before the move, won the next era, and the operator had to repeat the command. It also makes the wildcard an ordinary override for era 0. |
| One command, which fetches the units. | `confirm-moved-home` stays beside the rebuild. | The rebuild needs an intact third. A network whose homes all moved has none, and neither has a single validator. The confirmation refuses a home that has seen a unit that its log lacks. |
| A process stops on any own unit that it did not sign. | Only a signer does. Any other process gives up its home id, if it owned the lease. | A standby sees such units all the time. |
| A resumption never outlasts its era. | Under the wildcard it does. | No lease names another process, and the upgrade needs it. |
| A validator without a log counts for no start-up quorum. | It counts, and marks its response. | The quorum once bounded the eras in which the key had signed. Now only the read barrier needs intact responders, and it skips marked ones. |

## Measurements

Simulator, four validators, default timing, failure in rounds 1, 20, 50 and 62 of an era. Longest time from the holder's failure to the standby's vote:

| failure | idle | under load |
| --- | --- | --- |
| kill, power loss or pause | 5.3 to 5.9 s | 3.0 to 5.4 s |

A key that has spent all its credits waits for the era's usual end: up to 9.8 s here, and about 20 s with rounds of 80 ms. The chain cannot tell such a failover from a flood of requests, so that limit stays.

20,400 new seeds of the suite `failover` broke no promise. They had 10,400 running copies, 10,500 standbys, 5,100 restored disks, 15,400 pauses and 17,800 power losses, and each resumed within 7 rounds and 4.2 s.

## What failed

- **A holder ignored that its peers treated it as a standby.** A paused holder then never heard of the era in which its lease had moved. The mode now depends on the connections alone.
- **A core cannot begin twice.** A process that was displaced and promoted within one era panicked in the pacemaker. Resuming the old core would have needed an argument about every cached commit,
  so it replays the log instead, as a restart does.
- **The first binding of the home id was in the batch file alone.** Zeroing that file turned the log back into that of a key that had never signed. The first start now also rotates the log.
- **Every receiver forwarded requests that asked for it.** At 300 validators, 40 hostile ones made the others send 1.07 million messages to leaders in 11 s. A node now forwards two a second in all.
  Repeats to all peers also tripled the start-up messages of a busy network of 60, so they go to eight.
- **Wrong guess:** that a standby could read silence from certificates. A certificate is pushed as soon as it has a quorum, so it omits live validators. The standby polls with the start-up query instead.
