# Resumption after a heal

The full rounds and the timeout rules of this entry were later replaced by [one pacemaker](pacemaker.md).

Times are virtual. Wall times are from 16 cores of a 32-core AMD EPYC (Zen 5) VM that other jobs shared.

## Problem

P8 promises a new final block within 10 rounds and 10 s of a heal. Ten of the first 101,000 `attacks` seeds missed it ([fork-admission.md](fork-admission.md#resumption-failures)).
They were the end of a long tail, and any change to the code draws new schedules, so the tail had to move.

We measured with runs that stop at the first new final block, which take a fifth of the time. The *hard set* is the 243 scenarios that came near a limit
in any version, each with 6 message schedules.

## Causes

| seeds | cause |
| --- | --- |
| 5439, 98629, 9428 | Timeouts had raised the round estimate, and with it the fetch interval, to a request a second. A node that needed forks from several peers, or one whose requests went to withholding attackers, took seconds, and every further timeout took 1 s. 67082, 68581 and 72716 show the same chains of 3 s rounds; we did not read their messages. |
| 55591 | Three payload requests in a row, 2 s apart, went to the same withholding voter. |
| 23303, 84458 | The checkpoint needed a validator that was still fetching. The others ran ten rounds without a block meanwhile, in as little as 0.45 s. |
| 67116 | A bare quorum ran pipelined rounds at an era's start, and split its votes in the first two. |

The hard set showed four more, the first two of which break the promise:

| seed | cause |
| --- | --- |
| 16257 | Attackers completed a checkpoint for one validator that the quorum needed. It stopped its core to catch up, and no honest peer could serve the blocks without that checkpoint. |
| 29700 | A window request for an earlier unit was repeated only after 4 s without a quorum. |
| 9596 | A returning validator waited out, round after round, the timeouts that the others had already been through. |
| 14347 | In full mode one stall made every later round count as a stall, and so as congestion. A tip request that a returning endorser had missed was repeated only after up to 4 s. |

## What each rule gains

Each row removes one rule from the code before the last fix under "Wrong guesses". The 1,458 runs of the hard set; differences under about 10 runs are noise.

| without | 7 rounds or more | 4 s or more | most rounds | longest | stalls |
| --- | ---: | ---: | ---: | ---: | ---: |
| (nothing removed) | 17 | 49 | 7 | 8.4 s | 7,840 |
| The next request follows an answer | 14 | 85 | 10 | 9.0 s | 8,574 |
| The fetch interval ignores congestion in small networks | 20 | 57 | 7 | 7.1 s | 8,073 |
| A request timeout from 0.5 s, not always 2 s | 24 | 67 | 9 | 7.1 s | 7,870 |
| The fetch after the first timeout (an older rule) | 15 | 89 | 9 | 7.1 s | 9,086 |
| Payload requests avoid voters that failed | 14 | 47 | 7 | 8.4 s | 7,967 |
| Endorsement requests repeat within 0.5 s in small networks | 16 | 63 | 7 | 7.4 s | 7,868 |
| The delay of a tip collection grows with the square of the size | 17 | 69 | 8 | 8.1 s | 8,238 |
| A window request repeats while a unit waits for it | 17 | 53 | 7 | 4 failures | 7,864 |
| A node in catch-up shares its target | 17 | 50 | 7 | 1 failure | 7,856 |
| Timeouts double to 0.5 s, not 1 s, while answers are quick | 10 | 122 | 8 | 8.3 s | 5,750 |
| Leaders exposed during their round are skipped | 16 | 51 | 7 | 7.9 s | 8,146 |
| A proposal that over a third has cited is eligible | 10 | 50 | 7 | 8.4 s | 8,085 |
| A confirmed full round joins no stall | 17 | 46 | 7 | 8.4 s | 11,277 |
| A confirmation keeps a vote that extends the proposal's | 17 | 49 | 7 | 8.4 s | 7,840 |
| The idle pace while a checkpoint is overdue | 21 | 48 | 8 | 8.4 s | 7,849 |
| Full rounds after 3 uncertified ones in small networks | 28 | 50 | 9 | 8.4 s | 7,769 |
| Full era changes below 84% active weight, not 72% | 37 | 53 | 9 | 7.1 s | 7,893 |
| A full era start after a late or stalled end | 25 | 44 | 8 | 8.4 s | 7,760 |
| A leader leaves a full round that its peers ran pipelined | 20 | 58 | 8 | 8.4 s | 8,285 |

Several rules gain nothing in these totals and stay for single scenarios, in which they save about 2 s: the payload ranking, the skipped leader and the cited proposal.
The kept vote answers seed 9672, where proposals without a block undid the votes round after round. The shorter timeouts are a trade: 60% fewer slow runs for 36% more stalls.
Only networks of under 72 validators make it, and it was not measured on real slow links.

## Era changes in small networks

Seeds 0 to 49,999 (the first row: 0 to 39,999), by rounds to resume:

| full rounds across an era change | 6 | 7 | 8 | 9 | 10 or more | stalls |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| Before all changes: below 72% active weight | 110 | 29 | 10 | 4 | 4 | 67,838 |
| Below 84% | 67 | 22 | 4 | 1 | 0 | 61,221 |
| Always | 22 | 2 | 1 | 0 | 2 | 73,872 |
| Always, and after 3 uncertified rounds | 8 | 2 | 0 | 0 | 0 | 73,130 |
| Below 84%, and after 3 uncertified rounds | 72 | 14 | 0 | 0 | 0 | 60,158 |
| The same, and after a late or stalled end (chosen) | 58 | 13 | 0 | 0 | 0 | 59,233 |

"Always" has the shortest tail. We rejected it because a healthy network would send all-to-all in every era, and because the small random networks
would no longer test the pipelined era change that 300 validators use. It is one condition in `prefersFullRound`, and was not committed.

## At 300 validators

The request spacing, request timeout, collection intervals and congestion limit all reach their old values at 250 validators or fewer, and the new full rounds stop at 64.
Four seeds of each suite, in the simulator only:

| suite | stalls, before / after | tip collections, before / after | longest finality gap, before / after |
| --- | --- | --- | --- |
| `hostile-mix` | 0 / 0 | 2 / 3 | 0.84 s / 0.62 s |
| `deep-forks` | 4 / 7 | 22 / 33 | 0.77 s / 0.73 s |

A stall here is one validator's, of 300, in about 340 rounds. Four seeds cannot tell whether the tip collections have really risen; the version before the last fix had 38.

## Result

Seeds that no tuning had seen, against the first 40,000 before the changes:

| `attacks` | seeds | failed | 7 rounds or more | 4 s or more | most rounds | longest |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| before | 40,000 | 3 | 47 | 223 | over 10 | over 10 s |
| after, from seed 300,000 | 100,000 | 0 | 18 | 34 | 8 | 6.7 s |

## Wrong guesses

- Skipping exposed leaders looked like the cure for the rounds of three timeouts. It gained almost nothing: the nodes were waiting for forks, not for leaders.
- We expected the ten seeds to show all causes. The two worst bugs appeared only when near misses were run with other schedules.
- A first test for a late era end counted two own units that name the last block. The leader that completes the checkpoint always has two, so it alone began the next era with full rounds, and healthy networks timed out.
- The first single ranking of peers dropped the rule that every fourth request goes to anyone, because a cost that grows with each request seemed to cover it.
  Seed 229588, the only failure in a campaign of fresh seeds that we stopped at roughly three-quarters of 100,000, showed that it does not: lost messages had given every honest peer a bad record, and an attacker that had just restarted took all requests.
  The rule is back, and a lower cost is now worth at most four requests. The hard set then had at most 7 rounds and 6.9 s.

## Large networks

### A bare quorum at an era's end

We expected over 10 rounds: two for the checkpoint, round 0, a proposal and up to seven levels. In the simulator a third of the validators fall silent when the last block
is final, and a partition splits the rest for 0.5 to 2 s. That took at most 9 rounds, but it broke the other limit: the partition had doubled the timeout to 4 s,
and a third of the leaders and relays were absent while they still counted as active. Four seeds for each size:

| version | 67 of 100 | 201 of 300 | 204 of 300 |
| --- | --- | --- | --- |
| before | 8 or 9 rounds, up to 6.4 s | 3 over 10 s; 8 rounds | 2 over 10 s; 7 or 8 rounds |
| with leader witnesses | 5 or 6 rounds, up to 6.2 s | 3 over 10 s; 6 rounds | 2 over 10 s; 6 rounds |
| and the timeouts and shards of a degraded network | 5 or 6 rounds, up to 3.3 s | 6 rounds, 5.8 to 9.6 s | 6 to 8 rounds, 4.1 to 8.8 s |

The last two rules were measured only together. The margin at 300 is thin, and the simulator has no cost of reconnecting.
If the third is absent from the start, 201 of 300 take 8 rounds before and 5 after, in about 1 s.

| option | outcome |
| --- | --- |
| One or two full rounds | Not built: 2.5 s each on the testbed, after 3 to 6 s of reconnecting. |
| The [witness step](round-alternatives.md) with the proposer as collector | Not used: every validator waits for it, so all must agree on when it is on. |
| The next leader asks for witnesses (chosen) | Its decision alone. Validators ignore it at 80% or more, so it gives hostile leaders of a healthy network no second timeout. |
| Skip leaders that are missing from the last bundle | Not built: a hostile leader could omit the honest candidates and choose its successor. |

Seven healthy runs and six of `hostile-mix`, at 65 to 300 validators, deliver the same messages at the same times as before. A seventh, `hostile-mix` at 300 with one tip collection,
differs, with a longest gap of 0.62 s in both.

### Many equivocators

Random `attacks` at 300 failed in another way. About 100 validators equivocate at once, so the quorum needs every honest node, and a third of those have uplinks of 2 MB/s.

| traffic | size | change |
| --- | --- | --- |
| Each unit of a full round carried all new evidence. | About 1 GB a second in the network | Three random records a message. |
| A repeated tip request carried all evidence to every peer. | About 11 MB a sending | None in the first request of a full round, none that the peer's units show it to hold, and 3,000 records a sending. |
| A precise unit request carried all evidence. | 50 to 70 KB each | None that the peer's units show it to hold. |
| A collector answers all waiting requests at once. | 17 MB, or 8 s of its uplink, with its own units and endorsements queued behind | [Below](#recovery-from-many-forks). |

The changes were measured together. Of seven failing seeds, 12, 13 and 57 then passed, and 35, 46, 47 and 55 did not; 55 was still without a block after 15 s and 46 after 20 s.
Any change draws new schedules, and fresh seeds still fail at 9 in 106, so we cannot show that the rate fell. With uplinks of at least 13 MB/s, as a diagnosis,
five of the seven resumed in 0.6 to 7.9 s, and two simulations did not finish in the time that we had. We traced the open cause in 46 and 55 only. Three of the nine fresh failures have fewer equivocators and also request flooders.
`docs/simulator.md` of commit c0ae835 has the campaign.

A first version added the redundant shards to broadcasts of any size. Bundles full of forks made shards the largest part of the honest traffic, so it now stops at 128 KiB.

### Recovery from many forks

We printed, for each virtual second, the honest traffic by kind, the uplink queues, and each validator's round, timeout and collections.
The queued answers were one cause of several. The rules apply while a validator is *recovering* ([protocol.md](../../docs/protocol.md#rounds)), except for the last two.

| cause | seed | change |
| --- | --- | --- |
| Each of 200 validators held forks of its own, and waited up to 3 s before it collected. Only about 50 began in a second. | 151, 203 | No delay. |
| A lost tip request was repeated after 4 s. | 151 | Within 1 s, with 300 evidence records instead of 3,000. |
| An endorser that lacked one record dropped the request, and answers withheld that record behind a fork without a proof. | 151 | It keeps the request, and such answers carry all evidence. |
| A collector answered all waiting requests: 12 MB, or 6 s of its uplink. | 121, 151 | It answers 1 MiB of them. |
| Answers delayed the sender's own units and requests. | 150, 151 | The bulk lane above 8 KiB. |
| One answer from a slow peer or after a collection raised a degraded network's timeout from 0.7 s to 4 s. | 121, 203 | The shortest of the last four round trips counts. |
| A page of 512 KiB overdraws a peer's budget by 24 s, and endorsements shared that budget. | found in the code | A budget of their own. |

Five hard scenarios, each with four new message schedules, by seconds to resume. A dash is a miss of the 10 s.

| seed | before | after | after, with window certificates in pipelined rounds |
| --- | --- | --- | --- |
| 121 | -, -, -, - | -, -, 10.0, - | -, -, -, - |
| 151 | -, -, -, - | 5.3, 5.2, -, 7.4 | 5.3, 5.2, -, 7.4 |
| 170 | 8.5, -, -, - | 4.5, 4.7, 6.5, 6.2 | 5.3, 4.7, 6.2, 6.2 |
| 181 | -, -, -, - | -, 3.3, 7.9, - | -, 3.8, -, - |
| 183 | 9.2, 7.0, 6.9, 6.3 | 6.5, 6.0, 4.6, 5.7 | 6.8, 7.0, 5.5, 5.8 |
| misses of 20 | 15 | 6 | 8 |

Of seeds 100 to 207, run only up to the resumption, 4 miss it instead of 9: 150, 181, 203 and 205. Seed 121 takes 9.9 s and 199 takes 8.9 s. The rules were
tuned on the nine, and no fresh seed was run at this size. 10,000 `attacks` seeds at the default sizes pass. A fault-free run of 300 validators has the same traffic as before.
Of five `hostile-mix` and `deep-forks` runs at 65 and 100, three deliver the same messages at the same times. The other two differ only after timeouts, with about the
same longest gap; one has 28 tip collections instead of 17.

The `attacks` figures at 300 are from before a rebase onto commit 7162f84, which draws new schedules. Five complete runs afterwards: 121 passes in 8.4 s, 170 in 4.9 s
and 183 in 4.7 s, 151 misses by 18 ms, and 112 still fails.

Single rules were compared on single schedules only, so these figures are weak, and the other rules were measured only together:

| without | effect |
| --- | --- |
| The immediate collection, in an early version | 121 missed instead of 9.8 s, and 183 took 9.1 s instead of 8.5 s. |
| The shorter repeat and the endorsement budget | 151 missed instead of 8.3 s, and 170 took 5.7 s instead of 5.2 s. |
| The bulk lane | 151 took 9.2 s instead of 8.3 s, and 170 took 5.8 s instead of 5.2 s. |
| The shortest of four round trips | 151 missed instead of 8.3 s, but 183 took 6.8 s instead of 7.4 s. |

The simulator has one queue for each lane of an uplink, and a live message never waits for a bulk one. The real outbox gives that priority only within a connection,
and connections share the uplink through TCP. So the simulator overstates the wait behind live answers to other peers, and understates the cost of bulk answers.
In particular 200 real answers would all finish late together, which only the limit of 1 MiB prevents. We left the simulated network as it is.

Rejected:

- Window certificates in degraded pipelined rounds, with the confirmation waiting for one. With K = 3 or 4, validators that cannot sign cost three timeouts, so this looked
  necessary. But 200 certificates make a bundle of 2.6 MB. The commit "Recover sooner from many forks in large networks" has it, and the next one removes it.
  A first version sent all evidence with each window request, 8 MB a sending.
- Refusing, in a recovery, the requests of a peer that claims to lack its own units. It cut the answers to flooders by up to 97%, but their budgets refilled for one
  burst afterwards, seed 150 still failed, and validators with a wiped disk could not catch up. A flooder could also just claim its own units. Not committed.

### Window certificates, flooders and private chains

The misses that remained had four causes: certificates of 13 KB in most units at K = 3 (181, 203), request flooders (150), over 1,000 private forks
for each validator (205), and a slow leader's bundle (121). All figures are seconds to resume at 300 validators, from runs that stop at the resumption, with limits
of 25 s and 30 rounds so that a miss has a duration. `121/2` is the scenario of seed 121 with message schedule 2. One scenario varies by several seconds
between schedules, so differences of under about 0.5 s in a mean are noise.

The first step cut bytes:

| cause | change |
| --- | --- |
| Each fork's panorama named about 100 ids of 32 bytes. | A batch omits an id that it has just given for that validator. |
| Every unit of a window carried the same certificate. | Only the first does. |
| Each repeat of a window request sent the own units to all. | Peers keep the request, and a sending carries 128 KiB of units. |
| Each flooder may overdraw its budget by a page of 512 KiB. | A busy node gives 64 KiB, on the bulk lane. At first that held for every peer, and now for those above half of their budget. |

These were measured only together, and did not shorten the resumption by themselves: eight runs took 9.1 s before and 10.2 s after, with 3 and 2 misses.
Seed 199 rose from 14.7 s to 21.2 s, and 205 still had no block after 25 s.

We then added rules in groups. On 15 runs the mean fell from 9.8 s to 7.4 s with the first three rules below and the half-budget condition, and to 6.5 s with the next three; the misses were 5, 5 and 1.
All 100 finished runs of seeds 100 to 207 passed with a version close to that. That hid which rules help, so we removed one at a time from all but the wait for a higher rank.
16 runs of 121, 151, 181, 199, 203 and 205:

| without | mean | misses | decision |
| --- | ---: | ---: | --- |
| (nothing removed) | 8.0 | 4 | |
| (all removed) | 10.7 | 8 | |
| A degraded round stalls at once if its quorum needs window certificates | 8.7 | 6 | Kept. It saves 4.5 s in 181/1 and 203/2, and 9 s in 199. |
| The bundle after a full round omits the witnesses | 7.0 | 2 | Dropped: it does harm. |
| A degraded broadcast of 32 to 320 KiB is coded as 18 of 32 shards | 8.0 | 3 | Kept, as 16 of 32; see the next table. |
| The next request for a fork follows after two round trips | 7.9 | 2 | Kept for private chains: it saves 2.4 s in 205/0 and 121/0, and 5.9 s in 205/1. It costs 3.7 s in 205/2 and up to 6.4 s in 203, so this is the weakest rule. |
| A stall lowers the measured rounds to the initial estimate | 7.9 | 4 | Dropped: no gain, and a slow network would forget that it is slow. |
| A leader waits two timeouts for a higher rank whose shards have begun to arrive | | | Dropped without a measurement of its own: one shard from a hostile leader would delay the honest one. |
| No leader witness with a bundle of over 192 KiB | 7.9 | 4 | Dropped; see the next table. |
| 256 KiB/s of medium answers stay on the live lane | 7.8 | 3 | Dropped: no gain. |

Then we added rules to the early stall and the quick fork requests. 19 runs of 121, 151, 170, 181 and 203:

| with | mean | misses |
| --- | ---: | ---: |
| (nothing added) | 7.6 | 3 |
| The live lane for medium answers | 7.5 | 2 |
| That, and 18 of 32 shards | 7.0 | 1 |
| That lane, and no leader witness with a large bundle | 7.1 | 2 |

The shards gained in all six schedules of 121. With a third of the relays silent, some group of an 18-of-32 broadcast fails about one time in five, by calculation. So we chose
16 of 32, which fails as rarely as 4 of 11, about one time in 20, and sends 6 times the data instead of 14. Skipping the leader witness gained nearly as much, but hostile
validators can enlarge a bundle with late units, and would then halve the summit levels of each round. The dropped rules were not committed.

The early stall first counted every inactive validator as missing from the quorum. Hostile leaders can make honest validators look inactive, and false window requests
would then force a full round. Counting only equivocators and requesters is safe, and took 13.4 s in 199 instead of about 8 s, in a version that also lacked the dropped rules. Inactive validators now count after
one timeout, which takes as many hostile turns as a stall does anyway; 199 still takes 12.4 s.

A trace of 205 showed a stalled round that waited 6 s for one fork. The peer that probably held it answered nobody, and refused requests rose by about 100 a second: a precise request
with 2,200 ids costs 4 s of a budget, and a page 24 s. Quick fork requests spend those budgets sooner. We let a stalled node that is not busy answer exhausted peers with short pages.
On 13 runs the mean was 6.7 s instead of 6.8 s, too little to relax a documented limit, and 205/7 then had no block after 25 s. Not committed.

The result, on 18 schedules of the hard scenarios that no tuning had seen. "Before" already has the first step:

| seed | before | after |
| --- | --- | --- |
| 121 | 11.5, 9.7, 12.1 | 9.3, 8.6, 7.9 |
| 150 | 12.6, 2.7 | 10.5, 2.0 |
| 151 | 4.6, 7.9, 2.0 | 2.9, 8.2, 2.0 |
| 181 | 12.5, 2.2, 14.7 | 6.5, 4.0, 7.4 |
| 199 | 9.8, 16.8 | 7.1, 19.7 |
| 203 | 5.9, 2.1, 7.3 | 7.3, 1.4, 1.9 |
| 205 | 8.2, 15.6 | 7.7, 19.6 |
| mean, misses | 8.8 s, 7 | 7.4 s, 3 |

Of seeds 100 to 207, one misses the 10 s. Of the fresh seeds 208 to 420, eight of 213 miss it, so the tuned seeds flatter the rules.
We have no fresh campaign without them, but of seven of those that we ran with the first step alone, five also miss it. Seeds 300 and 308 take 1.4 s and 8.0 s there. No run took more than 8 rounds.
Complete runs of 121, 150, 151, 170, 181 and 203 pass every check. So do 3,000 `attacks` and 1,000 `faults` seeds at the default sizes, with the same totals before and after the second step.

On real machines the 32 shards did harm. `catch-up-storm` leaves 76% of the weight active for minutes, so the network is degraded without recovering from anything.
Every validator then read 32 shards a round instead of 11, which the simulator's free computation had hidden. Only a recovering leader uses them now. One run each, on the same machines:

| 16 of 32 shards | blocks a second while 51 validators are away | p50 | p99 |
| --- | ---: | ---: | ---: |
| whenever degraded | 4.6 | 1.10 s | 2.10 s |
| only while recovering | 6.2 | 0.89 s | 1.82 s |

That draws new schedules for the seeds below: 205 now takes 16.4 s instead of 9.5 s, 388 takes 10.2 s, and 234, 280 and 300 pass.

## What is left

- At 300 validators, 9 of 321 `attacks` seeds miss the 10 s, and so do other schedules of seeds that pass. The causes are from per-second traces, not from single messages:

  | seed | seconds | rounds | attackers | cause |
  | --- | ---: | ---: | --- | --- |
  | 199, 199/7 | 12.4, 19.7 | 6, 7 | Flooders, twins and stubborn voters; K = 3 | In an earlier version, timeouts of 4 s and a second stall for window certificates. |
  | 234 | 11.3 | 5 | Twins | Validators are spread over two rounds while evidence and forks arrive, and pipelined rounds time out. |
  | 280, 306 | 11.9, 14.8 | 3, 4 | Private chains | Each validator fetches 1,900 or 3,400 forks in one stalled round. |
  | 300, 388 | 10.1, 12.5 | 5, 4 | Private chains | In 388, a stalled round fetches forks for 5 s, and the next one stalls too. 300 was not traced. |
  | 292 | 12.2 | 6 | Fork bombs and mutated units; K = 3 | Three stalls, then a timeout in each round. |
  | 308 | 14.5 | 4 | Early proposals; K = 3 | Timeouts reach 4 s in a network that does not count as degraded. |
  | 315 | 10.04 | 5 | Bad leaders; K = 3 | Not traced. |
  | 205/3, 205/7 | 10.4, 19.6 | 6, 5 | Private chains and late forks | In 205/7 a stalled round waits 5 s for a few forks, while peers refuse requests for exhausted budgets. |
  | 150/6, 151/3, 203/4 | 10.5, 11.1, 10.4 | 5, 6, 5 | Flooders; fork bombs; late forks | Not traced. |

- Quick fork requests can draw the same page from several peers. Only their round trips limit that, and the cost to a real downlink was not measured.
- The rules for degraded networks have run only in the simulator, which has no CPU limit. The shorter timeouts rely on slow answers to reveal overload.
- The slowest runs have about 20 equivocators with a private chain for each of 20 honest validators, on uplinks of 2 MB/s. Each node downloads megabytes of forks, which takes 6 to 8 s.
- In `faults` seed 10690 a needed validator spent 4.5 s in catch-up before it began its snapshot. We did not look into it.
