# Independent reviews

## First review

A model that wrote none of the code read `storage`, `p2p`, `history`, `catchup`, the consensus packages `dag`, `admission`, `schedule`, `finality` and `wire`,
and the restart code of `replica`. It compared them with the protocol rule by rule, and with the known behavior of the system calls and libraries.
It did not read the round logic, unit fetching or dissemination, which the simulator exercises. Each defect below has a test.

### Defects fixed

| defect | evidence | fix |
| --- | --- | --- |
| A validator with a wiped block store answered start-up queries with era 0. With one hostile answer beside it, a peer that had lost its signing state could resume in an era in which it had signed. | The answer had era 0 and the log era 5. The double signature was argued, not reproduced. | Answers use the later of the log's and the store's checkpoint. |
| Citations shared by pending units were charged to the first one only. | Removing that unit left 5.7 MB under a budget of 256 KiB. | A reference count per peer. |
| A tip proof could have 16,384 links, which a hostile signer can invent. A node keeps, logs and relays them. | By calculation: 512 KiB per signer and equivocator, 800 MiB for 40 colluders. | At most 2 * (`era_rounds` + 256) links: 32 KiB, or 50 MiB for 40 colluders. |
| Each unit of a validator that nobody cites kept its own window certificate, 13 KB at 300 validators. | 4 certificates for 4 units. | One is shared along the chain. |
| One catch-up response just before the deadline doubled the timeout, and late responses were ignored. | With a third of the peers trickling, 327 of 400 blocks in 15 s. On a 1 MB/s link, 372 in 80 s. | Three times the median latency over peers, late responses included: all 400 in 8.5 to 11.4 s and in 47 s. |
| Catch-up block responses could be padded, and buffered records keep their whole response in memory. | 17 padded responses, no penalty. | Padding is invalid. |

The first fix for the timeout was a wrong guess: the median of the last 15 responses. Slow peers come to hold all 12 request slots and then answer together,
so they fill any short window. One sample per peer bounds their share. The catch-up figures are in virtual time, from `go test -v -run BulkTransfer ./internal/catchup`.

### No defect found

- **Write-ahead log and block store.** Cuts and bit flips at every byte of the log; crashes and I/O errors at every file operation, also during repair.
- **Rules V0 to V5, the schedule and the summit detector.** Each rule has units just on either side of it.
- **Peer mesh.** Its tests passed 15 times under the race detector.
- **Decoders.** Each fuzzer of these packages ran for 70,000 to 500,000 inputs. That is a smoke test, not a campaign.
- **Limb bounds of the vectorized verifier.** See [vector-verifier.md](vector-verifier.md).

## Second review

Another model that wrote none of the code read the changes since the first review, and the round logic, unit fetching, endorsements and dissemination.
It found no wrong answer, data loss or double signature. Each defect below is a resource that hostile validators could take from honest ones,
and has a test that failed before the fix.

### Defects fixed

| defect | evidence | fix |
| --- | --- | --- |
| A relay forwarded a leader's shards for its turns in any later round, of any size, to every validator. Receivers charge them to the relay, so one leader could pause every honest connection. | At 300 validators, one shard of 2 MiB made a relay send 625 MB. | Only rounds at most 4 ahead are relayed, within a byte budget per leader. |
| Inbound handshakes started in order of arrival. Behind 99 hostile dialers at the lowest rate, the wait exceeded the dialer's timeout, and its next dial started at the end again. | No handshake in 5 min. | The peer with the oldest grant goes first: under 1 s. |
| First dials always preceded retries, and a peer that disconnects every 3 s always gets a first dial. | With 99 such peers, no retry in 5 min. | The older of the two goes first: under 10 s. |
| A hostile validator could collect a window certificate for each unit. | 16 of 16 units were endorsed. By calculation, 406 MB for 40 colluders in an era of full rounds. | Only every Kth unit is endorsed: 2 of 16. |
| Proposals for any round evicted the payload of the awaited proposal, which then had to be fetched. | The payload was gone after 64 such proposals. | Payloads that are not awaited are evicted first. |
| At the assembler's total limit the leader with the most bytes lost its broadcast. With enough hostile leaders in distant rounds, that is the honest one. | 60 leaders with 815 KiB each stopped a broadcast of 1.4 MB. | Distant rounds are evicted first. |

The first relay budget charged the bytes sent. A leader chooses the group count, so it could still direct every relay at the same few receivers, with 2 MiB each.
A group is now charged as at least a third of the validators.

An endorser that remembers the last sequence that it backed would also limit the certificates. But a creator that restarts and loses its certificate could then
not get another. Fixed sequences need no state. In 6,000 simulated attacks the fixes together raised the window collections from 589 to 607, and no run failed.

Times are virtual, from `go test -run Starve ./internal/p2p`.

### No defect found

- **Rules V0 to V5** after the rewrite by cited bodies, and compacted panoramas.
- **Shared shards**, apart from the limits above.
- **Leader witnesses, deferred evidence while fetching, and page cache eviction.** These were read, and 100 simulated attacks on 70 validators passed.
- **Roll-forward of a snapshot**, recycled payload entries and outcome trees, and the larger batches of the verifier.
- **The race detector** passed once on `p2p`, `catchup`, `broadcast`, `ledger`, `payments`, `mempool`, `history`, `storage`, `node`, `rpc`, `sigverify` and `client`.
- **Decoders.** The fuzzers of shards, consensus messages, payloads, manifests, catch-up messages, forwards, frames, the block store and the log ran for 8 s each.

## A check from outside

A model that wrote none of the product listed the promises and built its own harness, with its own workloads, faults and checker. It used only the public API and the
built programs, at 14, 16 and 70 validators, with power losses that discard unsynced writes. Its checker detected every record that it had tampered with, 149 in the last three passes.
Ordering, durability and signing held on every commit. It found three defects that the simulator and the testbed had both missed:

| defect | cause | fix |
| --- | --- | --- |
| An observer with an old or empty disk served stale balances if its four peers were stale too. | It believed most of its connected weight. | Its peers' heights must rise, or more than a third of the weight must agree. |
| A validator restored from an old disk of the current era served stale balances on a 400 kbit/s link. | The core stops waiting for units after a timeout, even if none has arrived. | The start-up answers carry a final height, and the node answers nobody below it. |
| On a 3 Mbit/s link with a snapshot interval of 64, a validator restored one snapshot after another. | Each restore ended far enough behind to start the next. | Each restore doubles that distance. The same seed returns in 31 s. |

The same model wrote these fixes, and another read them. While it developed its checker, it relaxed one rule: a side without a quorum may answer `unknown` for a transfer that it accepted earlier.

On commit d5d0674, with new seeds, its five workloads broke no rule but one: a validator on the 3 Mbit/s link had not returned after 120 s. It stayed 200 to 700 blocks behind,
and voted within a second once the limit was lifted. We suspected the latest changes to catch-up, but the result of 31 s above was luck:

| commit | link | seconds to return, by seed |
| --- | --- | --- |
| before those changes | 3 Mbit/s | 110, over 120, 105 |
| d5d0674 | 3 Mbit/s | 36, 22, over 120 |
| d5d0674 | 5 Mbit/s, which we set in a copy of its harness | 3.4, 3.3, 3.2, 3.4, 3.0 |

Peers send their proposals to a validator that cannot use them yet. By estimate those take half of that link, and the rest is about the chain's own rate.
A message that pauses them should fix it. We documented the limit instead, because the link is a fifth of the slowest that the protocol's timeouts are made for.
The unchanged harness then passed all five workloads on commit 72933e6 with further new seeds, and detected all 63 tampered records. That return took 44 s, which is luck again.

The harness did not cover 300 validators, attackers together with crashes, TLS or the Go client.

## Items that were once left open

We had judged these from reading. Two of them broke a promise once an attacker was written.

| item | result of the trial | fix |
| --- | --- | --- |
| The limit on tip links needs an era that overruns by 256 rounds. | 13% of the weight caused that, and a permanent stall. | [Pages of tips](tip-pages.md) |
| Signature checks have no budget; bytes allow 2,500 a second. | They allowed 15,000, and 2 of 15 validators nearly stopped the network. | [A work budget](work-budget.md) |
| No attacker signs shards. | Each new root cost an unbatched check, up to the limit on messages. | The leader pays for each root. |
| Silent validators get most probes and can raise the network delay. | Only the fix was run: 40 of 300 such validators set the delay for under 5% of the time. | After a slow response, two of three probes go to validators drawn by weight, and the delay needs four samples. |
| Forks from separate responses each keep their own links. | By calculation 16 MB per equivocator, if a page arrives one unit at a time. | One branch per tip. |

## Third review

A model that wrote none of the code read `chain`, `consensus` and `replica` with their subpackages after the redesign, against the rules: shared bodies and columns, the bitmap detector,
ban credit, summit proofs and their check in the client, speculation, signature checks after the vote, rules versions, leader scoring, jobs, abstention, catch-up and aggregation.
It also read the log, the block store, most of the mesh and the pool, and the ledger's execution, flush, restore and migration.
It found no departure from a rule of validity, finality or admission. Every defect lay between two parts that were written separately. Each but the last has a test that failed before the fix.

### Defects fixed

| defect | evidence | fix |
| --- | --- | --- |
| A peer's checkpoint that had waited for a job started another job in the middle of a step. Catch-up and the start-up then ran beside it. | With the same checkpoint from catch-up, the node panicked. | Only an output of the core starts a job on the worker. |
| `rebuild-signing-state` could append to the log while the worker synced it. | It wrote during a job. That this can drop the rebuilt units and keep the permission to sign was argued, not reproduced. | It waits for the job. |
| A finished broadcast kept its header, which since the receivers' groups can take 19 KB at 300 validators, outside every byte limit. | 4,958 bytes per root at 70 validators. By calculation 100 MB for 40 of 300, and 2 GB for 133 of 1,000. | It keeps the header's hash. |
| An unused payload kept its whole message, which a leader can pad. | One byte retained 4 MiB, and 16 offers are kept. | The payload is copied. |
| Shards bypassed the limit on deferred events, so decoded broadcasts accumulated for as long as a job hung. | Messages were still accepted after 4 MiB. | Shards count toward it. |
| A void block is on time and of the usual size, so its proposer got no complaint. The next leader takes its entries as ordered, and could get one for a small payload. | The block three rounds later had no complaint of it. | A block that drops every entry is a poor turn, and its child's payload is not judged. |
| A step that ended in a sync closed all payload requests. | The next step sent the request again. | Only the core's next list of tasks closes one. |
| An origin names the collector, which charges the aggregates to the aggregator. | By calculation, 40 origins exceeded the read limit on every honest connection of one victim. | A token bucket per collector. |

The simulator missed the panic although it runs jobs on a worker: two messages must arrive within one job, at a validator that has paused its broadcasts.

### No defect found

- **Rules versions and slow jobs.** No campaign had started under version 0, or had jobs of over 3 ms. 9,200 fault and 9,200 attack scenarios, half from version 0 and three-quarters with jobs of up to 15 ms, broke no promise. In two, an attacker had no effect.
  One generated network in eight now starts under version 0.
- **Void blocks** in replay, catch-up, backfill and roll-forward. These were read; the simulator runs them with its own application, not with the ledger.

Not read: `rpc`, the verifier, the account files' formats and merges, and the client apart from its proofs.

## Left open

These came from reading, and from the limits that the manual states. Each was then tried once, in the simulator or a package's fixture, with a throwaway script unless a test or behavior is named.

| item | attempt | result |
| --- | --- | --- |
| A restore [rolls forward](catch-up.md#a-snapshot-that-outlasts-its-retention) with one request at a time. | A third of the peers return one block each, after 0.9, 5 or 15 s. | It takes 157, 167 or 224 s instead of 156, with at most four slow responses. P9 holds at that rate of transfers. |
| The in-memory file system never evicts a page. | After a failed sync, half of the unwritten sectors return the device's content at once. | The storage and ledger tests and 3,000 runs of `faults` pass. A later eviction was not tried. |
| Window certificates cost up to 1.7 MB per validator and era, or 68 MB for 40 colluders. | 7 of 22 run `splitting_leader,request_flood` for 752 rounds. | A validator signs at most 349 endorsements, or 17 per attacker and era. P5 holds. |
| Incomplete broadcasts of distant rounds can hold 48 MiB. | `TestShardsOfDistantRoundsCannotEvictALargeBroadcast` | An honest broadcast of 1.4 MB still decodes. |
| 40 peers can fill the 16 MiB for incomplete live messages. | `TestFortyStalledPeersCannotKeepOutAUsualProposal` | 200 KiB pass at once. The direct copy of a full block waits; its shards are smaller. |
| A leader names the relays of its broadcast, also for distant rounds, and so can give honest relays the worst score. | `framed_relays` | [Some latency](worst-attack.md), and a few honest leaders demoted. |
| A leader can fill its block with its own transfers and omit all others, without a complaint. | `stuffing_leader`, with up to 7 of 22 | Every entry became final, so P11 holds. It was the [worst attack on latency](worst-attack.md#full-blocks), and its size is now limited. |
| Packets cost CPU time before the node can judge them. | `packet_flood` | Finality continues, with a [p99 of 2.1 s](worst-attack.md#not-fixed-small-packets) at 300 validators. |
| Valid units can be costly. | `bloated_units` | A p99 of 260 ms instead of 185 at 75 validators. |
| A leader can give each validator a proposal of its own. | 7 of 22 run `private_proposals`. | The longest gap is 1.4 s. |
| The leader schedule is public. | For a minute, 40 validators lose all that they send while they collect or expect to lead next. | 416 blocks become final meanwhile, and the next one round after the attack. |
| A validator that is a quorum alone waits for no peer. | Its payloads to 11 peers need twice its uplink for 30 s. | A peer is at height 135 of 284, and all catch up after the load. At about half of its uplink they keep up. **P9 waits for the overload to end.** |
| `rebuild-signing-state` trusts the peers that respond. | Only a silent peer holds the validator's last unit. | **It signs twice in 11 of 12 runs, against P7.** No rule can recover a unit that nobody reveals, so the command stays an operator's explicit exception. |

Not tried:

- A power cut on a real disk at chosen points. The crash tests assume that a torn write leaves the other bytes of its sector intact.
- A backup that is restored with its signing state while no responding peer holds the lost units. It breaks P7 as the rebuild does.
- All bounds on memory at once. The 68, 48 and 16 above would take a validator of 130 MiB to about 256 MiB.
- The limits of the API, of observers and of archives, beyond their existing tests.
