# The promises of 0.5.0, and the check of each

The [first independent check](independent-check.md) predates leases, expiring transfers and governance. This one was made by someone who wrote none of those, with new seeds.
It lists what the project's brief and the manual promise, and compares each promise with what real processes sent to clients under load and faults.

## Promises

A name in `code` is a rule of `historycheck`, unless the row names another tool. `promisecheck` has rules of its own for the rows up to 14.

| | promise | source | check |
| ---: | --- | --- | --- |
| 1 | A transfer that is reported final is saved, also across a power loss of all nodes. | brief; operations | `P1-final-result`, `P1-lost-height`, with unsynced writes discarded |
| 2 | No two honest nodes finalize different blocks at a height. | brief | `P2-single-order`, `P2-proved-commit` |
| 3 | Every node shows a prefix of one order, and retracts nothing. | brief | `P3-*`, `prefix` |
| 4 | Each node and request chooses its threshold, and a proof reaches it. | brief; api | `P4-*`, with a second verifier of certificates and summit proofs |
| 5 | Forks cost a bounded amount, and each equivocator has one record. | brief; threat model | `P5-evidence-once`, `evidence-kept`. The bound is left to the testbed and the simulator. |
| 6 | Nodes follow no fork without a quorum's endorsement. | brief | Not visible to a client: the simulator |
| 7 | No restart, copy, move, backup or standby makes a key sign twice. | brief; threat model | `P7-evidence`, `P7-two-signers` |
| 8 | A side without a quorum stops and refuses. Finality resumes within 10 rounds. | brief | `P8-*`, `minority-accepts`, `resumption-after-10s` |
| 9 | A node returns unaided after a crash, a long absence or a firewall fault. | brief; operations | `P9-*` |
| 10 | Disk and memory do not grow with the chain. | brief; storage | The earlier storage cases; `note-above-disk-cap`. No soak is part of this check. |
| 11 | A transfer is ordered at most once, in its window, with a valid signature and the ledger's outcome. The supply is constant. | api; ledger | `P11-*`, `outcome`, by a replay of the order |
| 12 | A transfer that a running node accepted becomes final. | threat model | `P11-accepted-not-final`, `ready-but-not-finalizing` |
| 13 | An `expired` transfer is never ordered, and only a wrong field is refused for good. | api | `P11-expired-but-ordered`, `expiry-proof`, `retryable`, `refusal-cause` |
| 14 | Balances and histories are right and complete, also after a loss of data. | api; threat model | `P11-balance`, `account-proof`, `stale-balance`, `history*` |
| 15 | A fresh read follows every transfer that was final before it, also behind a load balancer. | api | `fresh-read`; W6 below |
| 16 | Many processes with one key and one payment file pay exactly once. | api | `promisecheck -workload payouts`: 50,000 payments |
| 17 | Every change of one character in an address is refused. | api | W5 below |
| 18 | No client accepts a falsified field, and a lying or silent node only costs time. | api | The earlier client cases |
| 19 | A standby takes over unaided, and the repairs of the recovery table work as written. | operations | `second-homes`, `restores`, `rebuild-*`, `lost-signing-state` |
| 20 | `/readyz` and the state tell the truth. | operations | `readyz`, `ready-without-quorum`, `ready-but-stale` |
| 21 | Damage is detected and repaired, a full disk loses nothing, and only blocks that a node lacks are `pruned`. | storage | `promisecheck -workload corrupt-*` and `disk-full`; `pruned-but-stored`, `archive-gap` |
| 22 | No clock error stops finality or service. With up to a third of the clocks fast, a block's time is at most 1 s ahead. | protocol; storage | **New:** `wrong-clocks`, `random-with-clocks`, with `time-ahead-of-clock` |
| 23 | Validators, weights and keys change on a live chain, and nodes and clients follow by themselves. | governance | **New:** `validator-changes`, with `P3-epoch` |
| 24 | Homes of earlier releases open, and no unproved block is served. | README; storage | W8 below |
| 25 | An export retires its home, and an outdated one is refused. | operations | W9 below |
| 26 | One client or peer cannot exhaust a node. | api; threat model | The earlier cases of the API and of faulty peers |

The rates and latencies at 300 validators are [measured separately](../../docs/performance.md), as are [the installation and the upgrade](release-check.md).

## What was added

**Wrong clocks.** The machine's clock must not change, `libfaketime` cannot intercept Go, and time namespaces shift only the monotonic clocks. A setting in the product would have missed its libraries.
So the run builds `bulrush` with an overlay of Go's `time.Now`, which adds an offset from a mapped file. Up to a third of the weight and two observers get steps of 0.7 s to two years in either direction.
A run is invalid unless each such node's log shows its offset.

**Validator changes.** Weights change, keys rotate or are replaced, and validators leave and return. Each change is submitted just before a partition, pause or power loss, and one node misses up to three, sometimes without its home.
The checker takes each epoch's set from what the scenario proposed, not from the nodes. With the sets of a record of 13 epochs shifted by one, it rejected 551 proofs.

## Results under load and faults

Networks of 4 to 10 validators ran three at a time on four cores, although each asks for three. `historycheck` made 77 runs and `promisecheck` 40, and a failing seed was run again only after a fix.
Thirty of the runs alone had 388,000 calls, 955,000 ordered transfers and 13,500 proofs. **None showed a lost transfer, a wrong response, a fork or a double signature.** Ten runs failed:

| run | finding | result |
| --- | --- | --- |
| `validator-changes` 9102 | [A change of a node's role dropped its pool](../bugs/role-change-dropped-the-pool.md). | Fixed |
| `wrong-clocks` 9103 | [A slow clock in a bare quorum lengthened every round](../bugs/slow-clock-in-a-bare-quorum.md). | Fixed |
| `wrong-clocks` 20102 | [A standby kept a launch from starting](../bugs/standby-displaced-a-first-home.md). | Fixed |
| `random-with-clocks` 30105 | [The second of two needed validators waited for another stall](../bugs/second-resumption-waited-again.md). | Fixed |
| `random-with-clocks` 50105 | [A validator with a fast clock served nothing for 30 s after a loss of data](../bugs/fast-clock-after-a-loss-of-data.md). One resend also ended as in `random` 20104. | Fixed |
| The same after that fix | One status of a former lease holder was `voting` in the first era of the next holder, while its log shows the role `standby` from the start of that era. One resend also ended as in `random` 20104. | Fixed: `TestFormerLeaseHolderDoesNotReportVoting` |
| `restores` 604, `validator-changes` 20110 | An archive took 11 and 12 s to catch up, [with a snapshot interval of 4 and 8](../bugs/restored-archive-catches-up-slowly.md). | Known issue |
| `narrow-link` | The validator voted late. | Known issue |
| `random` 20104 | One resend at an archive that had just started ended as `unknown` when its 0.3 s expired. A concurrent read took 0.7 s, and the next resends were final. | Probably the overloaded cores; the cause is not established |

## The earlier cases

137 scripts each show one bug of 2a448cc. Nearly all sign nonces or use interfaces that are gone, so their harnesses were ported: transfers, addresses, payloads, the hello and the mocks.
The logs were read for each trigger, since a refused transfer makes many scripts pass. At first, two faucet cases passed without a single grant, and the client bypassed three mocks through `SubmitBatch`.

| cases | result |
| ---: | --- |
| 122 | Pass as before. For 20 of them, the scenario of `historycheck` ran. Three held transfers behind a nonce gap, which no longer holds any: two ran without it, and one uses an unreachable threshold. |
| 1 | Failed: `transfer` with a hex recipient waited over 4 s for a paused node, since it made a fresh read. One proof of the account suffices now. |
| 9 | Pass with the result that the manual defines today. See below. |
| 1 | `narrow-link`, above |
| 1 | A lower disk cap frees a full disk of 100 MiB, but not the original one of 40 MiB. The replay sets of 10,000 transfers a second and the retained blocks fill that alone, which is the known issue of the cap. |
| 3 | The mechanism is gone. No transfer waits behind a nonce gap, and the recovery of a torn segment no longer searches for frames. The port of the two embedded blocks found no valid payload; an embedded certificate and W8 cover that. |

- `refused` describes one attempt, so two cases now require that it is retryable for a final transfer.
- A payment that outlasts its window ends as `expired`, and is then paid. A transfer of an exported chain must not get that result on the new one.
- Two rebuilds need `--exclude` for the lost validator.
- `blocks` without `--to` fails at an unreachable threshold, where it used to end early.
- Under overload an observer's transfers wait as long as a validator's, about a second. With payloads of 8 KiB that is 30 blocks for both, so the case compares them.
- The false `nonce_conflict` became a false `invalid_transfer`.

## The known bugs of 2bb55a1

| bug | on real processes |
| --- | --- |
| W1, two of four restored | The chain waits, and all four keep the final payment. |
| W2, copied homes | No evidence in any run, nor in 5 attempts with an image that was restored in place, which remains a stated limit. A moved or lost home votes after about 3 s. A wiped archive still reports a lower threshold for a moment, which is stated too. |
| W3, equal payments | Both arrive, once each, through JSON and the Go client. |
| W4, refused and then applied | The refusal is retryable, and no expired transfer was ordered in any run. |
| W5, a wrong character | 0 of 129 changed Bech32m and hex addresses were signed for. |
| W6, a load balancer | HAProxy in round robin over three archives, one of them 8 to 13 blocks behind: 0 of 18 `history` and `blocks` commands omitted the latest transfer. 2bb55a1 omitted it in 5. |
| W7, earlier peers confirm | The mechanism is gone: this release speaks no earlier peer protocol. |
| W8, a forged block | A faulty leader and a torn write made an archive of 2a448cc execute an unsigned transfer, as its export showed. Upgraded directly, through 2bb55a1, or with 20 kills during the first start, it served all earlier blocks and never that one. With peers it fetched the real block unaided. |
| W8, withheld blocks | A validator of 2a448cc had a block without a certificate before a gap. Alone after the upgrade, it kept that block aside. It served it again with its peers, and in another run after an import. |
| W9, an exported chain | The exported homes finalized nothing, and the export of height 120 was refused beside one of 194. |
| W10, an omitted entry | `history` and `statement` failed for each of four entries that the only archive omitted. |
| S2, a partial upgrade | `TestLongNextRulesVersionRollsThroughSevenValidatorsUnderLoad` |
| S3, permanent bans | In `historycheck -scenario reinstatement`, a banned validator gets a new key, and the quorum then needs it. Its first run failed `evidence-kept`: nodes deliberately stop listing the evidence against a retired key, which stays in its block. The manual and the rule now say so. |
| S4, moved addresses | Two validators that moved together voted after 1.5 s, and the archive followed all seven. |
| S5, a rehearsed genesis | Each build has another chain id. With the same file, the six new homes kept voting and only the old one stopped. |
| S6, one invalid row | 999 of 1,000 rows were applied. |
| unsafe defaults | A heavy validator, an outdated export and a minimum balance above the supply are refused. `validate` prints the parameters, the duplicate key shows in the metrics, and `/readyz/archive`, CORS and CR line ends work. |

S1, S7 and S8 concern 300 validators or high rates, and are not part of this check.
