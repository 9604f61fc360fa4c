# An independent check of the promises

The testbed, its checker and the fixes of the known faults share their authors' assumptions. This check used a second harness that imports nothing from
the project and was written from the documents. It is not in the repository, so that it stays independent.

## Method

Networks of 4 to 8 validators, and one of 66, ran as processes on loopback with an archive and an observer. Every peer connection passed through a proxy
that could hold, reset or slow it in each direction. Plain JSON clients sent roughly 100 to 1,000 transfers a second to random nodes at thresholds of 1 to 50%,
with overdrafts, new accounts, double spends, forgeries and resends. One probe per node read balances, blocks, proofs, histories, evidence and status throughout.

The checker replays the recorded blocks with its own ledger and verifies certificates with its own code.

| promise | rule |
| --- | --- |
| Final is saved | Every `final` result has its position and outcome in the order. |
| One order, no retraction | All nodes return the same block at a height. A node's balances never fall below a height that it has reported, also after a loss of data. `not_found` never covers such a transfer. |
| Thresholds and proofs | Each result has the requested threshold, and each certificate verifies. |
| Evidence | One record per equivocator, and none against an honest key. No honest node halts. |
| Partitions | A minority finalizes no transfer that was signed after the cut. |
| Return | Every validator votes within 60 s of the end of a fault. A node exits only with a repair, which the harness follows. |
| Payments | Each valid transfer is final once, with the right outcome. Balances and histories match the replay. No paid transfer is refused for good. |

The checker detected each of 17 kinds of tampering with a record. Its first version wrongly rejected `not_found` for a height that a snapshot had skipped.

Faults came singly and overlapping: kills, pauses and cuts; and flipped bits, zeroed or misplaced pages, truncations, removals and stale copies in each data
directory, of stopped and running nodes. Homes of c0ae835, with index files and with damage, were upgraded, also with kills during the first start.
Hostile validators with up to 18% of the weight ran 27 of the project's behaviors. Prometheus evaluated `deploy/alerts.yml` with shortened durations, and all 20 alerts fired.

## Findings

No run showed conflicting finality, a lost transfer, a wrong outcome or a double signature.

| finding | fix |
| --- | --- |
| An observer that had lost blocks trusted the certificates of peers that had just restarted. It reported old balances, denied final transfers and ended histories early: 2,397 old balances in 24 restarts. | c6eb5f5. It waits for the height in its own log, and a restarted validator claims at least its read barrier. The same script then gave none. |
| Two equal payments through a hard link to one key both printed `applied` and paid once. | 06ade0f locks the key file too. |
| `export` wrote the genesis balances from a home that had lost its blocks and accounts. | aa71d33 compares the height with the log's. |
| Between finding damage in its ledger and stopping, a node refused transfers that it had reported final. | 178080f reports `unknown`. |
| A late unit of a dead process ended its successor's abstention notice, so a stall's reason was wrong. This cause is inferred from the logs of one run in about 50. | cef634d repeats the notice. 72 further runs passed. |
| Errors about the ledger named `data/blocks` first, or called it corrupt when `genesis.json` had been replaced. The harness followed the first and deleted intact blocks. | f93337e, 52e10e3 |
| An archive without peers served nothing after a repair and the loss of its certificate files. | fcfbc2d searches sealed segments. |
| After `data/index` was removed from a running node, look-ups failed until a restart. | c15510e |
| One of four concurrent full requests waited 5.5 to 6.9 s behind a refused nonce. | 2c6f2cb: 1.4 to 2.5 s. |
| The JavaScript verifier and a published vector lacked a block's complaints. | 9652ddd |

The first finding appeared only after about 20 clean runs: it needs a loss at an observer and a restart of its peers at the same moment.
A validator then wrote its latest certificate once a second, which widened the window.

Our first guess for the slow request was the periodic scan for expired transfers (df21938). Its test passed without the change, and real processes were no faster.
The time was 24 idle rounds before parking.

## Changed tests

Every test function that was changed or deleted since c0ae835 was compared with its successor, as were both checkers and the scenarios.

| change | judgment |
| --- | --- |
| The simulator ignored all shards sent during a sync, a leader's own included. No test bounded a peer's queued responses. The client could import `internal/storage`. | Restored in 98de780. |
| Lists of seeds were deleted, and only some of their situations were scripted. | A seed names a scenario for one version only. But limits of 6 or 7 rounds on several resumption rules now rest on the general limit of 10. |
| Random networks have a window of 3 or 4 half as often. | Kept: more runs use the shipped defaults. |
| The nested bomb compares units per round and the largest fetch, not totals. | Kept: the totals depend on the seed. |
| A validator below 16 Mbit/s must serve without interruption, but need not vote. | Kept: it matches the documented limit, which is weaker than a return to voting. |

## Not checked

- Real power loss: a kill keeps the page cache.
- The bounds on stored forks and the count of rounds after a heal, which the harness does not read; growth over hours.
- Hostile forwarders, and unsigned refusals sent to the Go client. Forgeries came only through the API, and hostile API nodes lied to the client only about nonces.
- A log whose whole end is zeroed looks like a restored backup. 40 such cases caused no double signature, but no peer was cut off.

## Settings of the black-box checks in 0.5.0

As of the commit "Record each change's gain in peak, and the new defaults".

| rules | requirement |
| --- | --- |
| P1 to P4, P7 to P9 | As for the testbed. A key that runs in two processes must not equivocate either. |
| P11, ledger | A replay gives the same outcomes, fees, balances, entry counts and seal roots. Each transfer is signed, and ordered once within its window. Each node's balances add up to the genesis supply. |
| P11, results | Every valid transfer ends with a checked proof of `final` or `expired`. None is ordered that was `expired` or only refused. One that a running node accepted is ordered before a distant expiry. |
| `payouts` | 8 processes make 50,000 equal payments from one key with the Go client, two per payment file. Workers and nodes are killed, the chain stalls beyond the window, and an entry node reports `expired` with missing, forged, foreign and replayed proofs. Each payment arrives once. |

`go test` runs only the modifications, on a record of the workload `sample`. Record it again after a change of a format.

| `-scenario` | faults |
| --- | --- |
| `random`, `random-with-ban` | All of the following, and pauses, lossy links and lost directories, on a topology that the seed draws |
| `power-losses`, `total-power-losses` | Unsynced writes of an ext4 image are discarded. |
| `second-homes`, `restores` | Standbys, `--take-over`, copies of running homes, moves with and without a confirmation, and backups |
| `long-partial-partitions`, `long-stall` | Validators in a line, ring or star; no quorum |
| the others of `-help` | One scripted case each, which `-control` runs without its trigger. `narrow-link` fails on the known delay before a validator on such a link votes. |

The exit status is 1 after a violation, and 2 if the run is invalid. Rules that start with `note` fail no run. The seed does not fix the timing, and some rules have time limits, so give a run three idle cores.
