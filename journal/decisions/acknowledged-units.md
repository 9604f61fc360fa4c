# Failed attempt: acknowledgments before each unit

A [restored snapshot](../bugs/restored-home-signs-twice.md#what-remains) and a [rebuilt signing state](../bugs/rebuild-signs-twice.md) sign twice if only a silent or hostile peer holds their last unit. **Neither is fixed.**

## What any fix must do

Let validator V send unit u to peer H, at a time when only the set S of other validators can know that V has signed u. Suppose that the validators outside S and H are a quorum with V.

1. V takes a snapshot, signs and sends u, crashes, and is restored. The messages of S and H are delayed.
2. V crashes at the time of the snapshot, before it signs u, and restarts. S and H have crashed.

V's disk and all messages that it receives are equal in both. In the second, a quorum that needs V is running, so V must sign, and it then does so in the first too.
So before each unit leaves, V must know that a third of the weight has heard of it, and more if some of those can lie.

Reserving a range of sequences in advance does not help. Both executions then have the same reservation, and a unit inside the range is again known only to H.
V cannot skip the rest of the range either, since two units with one predecessor conflict whatever their numbers are.

## The attempt

A validator logged its unit, sent the era and sequence to 40% of its peers, and held the unit until a third of the weight had acknowledged them.
Peers reported the highest one at each start, and a validator whose log lacked it abstained. This is the cheapest form: it had no signatures or syncs, and trusted every peer.
In both expected-failure tests the unit no longer left the validator, so nothing was signed twice.

| simulator, one seed | without | with |
| --- | ---: | ---: |
| Messages per validator and round, at 100 validators | 2.9 | 85 |
| CPU time per validator and round, at 300 validators and five to a core | 13 ms | 189 ms |
| Round, at 3,000 transfers a second | 82 ms | 1,000 ms |
| Median latency | 0.29 s | 3.8 s |

It was not kept, because it broke liveness: 47 simulator tests failed, and 102 passed. Many of the failures only concern a schedule, and the prototype was not tuned, but others are promises:

- Finality did not resume within the limit after a busy start, with a bare quorum, or after all homes had moved.
- Finality paused for 44 s after link delays rose, against a limit of 30 s.
- Validators with direct links to under a third never sent a unit. Relaying every acknowledgment would double the messages again.

Collecting the acknowledgments at the leader would keep the message count linear, but adds four hops to the two of a round, and a third's signatures to check. That was not built.

For a rebuild, an acknowledgment only shows that a unit may exist. If its holder withholds it, the validator can never sign in that era, and a stall that needs it becomes permanent.
So the choice there is between the risk of a ban and a new genesis, and `--accept-risk` leaves it to the operator.

**Tests.** `TestKnownIssueSnapshotOfARunningValidatorSignsTwice` and `TestKnownIssueWithheldUnitGetsARebuiltValidatorBanned` are expected failures.
