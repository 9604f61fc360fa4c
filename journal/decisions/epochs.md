# Epochs: how a running node follows the validator set

The rules are in [the protocol](../../docs/protocol.md#epochs). Signed changes and transition proofs are in
[governance.md](governance.md).

## Problem

About 500 places read the validator set from the genesis, and one number served as the validator's identity, its
position in a panorama and its peer id. The set must grow, replace about 40 keys a week for years, and change
without a gap of more than 0.5 s.

## Options and choices

| Question | Chosen | Rejected |
|---|---|---|
| Identity | Stable indexes. A removed validator leaves a vacant index of weight 0, which a later joiner reuses. | Three id spaces (validator, era index, peer) need a translation at every boundary, and a missed one compiles. Compaction renumbers validators that did not change, so every connection and estimator would move. |
| Observer ids | They start at 1024, above every index. | Starting at the size of the set, which now grows. |
| Per-set components | The replica rebuilds them at the boundary. | Resizing each: many small state machines. Reopening the replica: it drops connections and subscriptions at every change. A node still does that when its own role changes, which is rare and reuses the start-up path. |
| The latest set outside the replica | `Network` values share one cell (`GetLatest`) and link to their predecessors. | A setter on each component. |
| Messages across the boundary | A message of the rounds names its era, and so its epoch. An epoch notice precedes any other, which a node decodes only from a peer in its own epoch. | An epoch in each message costs bytes in every round for an event that is rare. |
| A node whose key or set is unknown to the peer | The listener offers the missing transitions before the handshake. They verify themselves. | Connecting as an observer needs a free observer slot, which an attacker can fill. |
| A joiner's lease | Requested after activation. The continuing active validators must be a quorum of the new set, or the change is not applied. | A lease before activation needs signatures of keys outside the set. |
| Time of activation | The era ends early, at a checkpoint of the old quorum. | Waiting for the regular end delays the removal of a stolen key. |
| Storage | One record per epoch, never pruned: the transition and its last block. A replica therefore always runs in the latest epoch that it knows. | Deriving epochs from blocks, which are pruned. |

## Bugs that the simulator found

- A leaver was the only holder of a transition, and as an observer it did not answer requests.
- Replaying the log of the previous epoch lacked evidence that the new epoch had dropped.
- An observer with a retired key did not notice that its next key had become active.
- The request timeout estimator kept the old weights.
- After a failed log rewrite, the core and the set belonged to different epochs.
- Datagram shards overtook the epoch notice.
- Idle rounds delayed a change by 4 s.
- A lost epoch notice left an observer behind for good, and made a validator penalize an honest peer.

## Measurements

- Simulator, 16 validators, 7 changes: the longest gap is 219 ms, against 126 ms without changes.
- `scenarios/membership.yaml`, 30 validators on 4 shared cores, 300 transfers/s, 180 s, one run: 7 epochs, no
  violation, 54,000 of 54,000 final, p50 74 ms, p99 134 ms, longest gap 199 ms.
- The same scenario at 300 validators, 150 s, one run: 8 epochs, no violation, p50 166 ms, p99 1,159 ms, longest gap
  1,315 ms. A change added about 0.9 s, above the limit. Each node rebuilt the verifier's table of all keys, which takes
  22 ms of a shared core, and checked its evidence again. The table now reuses the unchanged keys and takes 2 ms.
- That table was a wrong guess: the gap stayed at 1.3 s. The cause was the notice from every validator to every other, 90,000 packets at the start of the epoch's first round.
  A validator now sends it ahead of its first message that needs one. Simulated at 300 validators with the testbed's costs, a change of one weight:
  the longest gap falls from 1,055 to 233 ms, the p99 of those 3 s from 1,245 to 420 ms, and the notices from 89,946 to 716.
  The first version penalized an honest leader, because a starting node decoded bundles of any era to check their cost.
- With that change, `membership` on 305 validators had a longest gap of 1,189 ms in one run of 180 s, against 712 and 818 ms for `fork-bomb` on other machines of that kind.
  The seconds in which validators left or joined had a p99 of 0.55 to 0.62 s. Those of a reinstatement of 40 or a rotation of 10 keys had 0.9 to 1.7 s, with rounds of about 200 ms for up to 4 s.
  After a reinstatement each validator made about 50 handshakes and served 2 MB to the new keys. After a rotation, the ten validators opened their stores again for 2 to 5 s, on ten machines whose other 40 validators probably set the round.
- The handshakes were the cause. At 25 a second, five validators spend about half of their core on them, and a round has no such reserve. A validator in service now makes 10 a second.
  One run each of `membership`, on one set of faster machines: the longest gap fell from 822 to 560 ms, and the p99 from 675 to 393 ms. `fork-bomb` had gaps of 238 to 775 ms and a p99 of 317 to 395 on such machines.
  The price is that 51 validators which return together need 5 s for all their connections instead of 2. Above a network delay of 750 ms the rate is what it was.
- The worst second that remained followed the last rotation, where ten nodes reopened their stores at full priority. They now do so at that of a start, which was not measured.
- A joiner on real processes votes about 0.9 s after its activation.

## Limits

- A third of the weight that is banned at once still stops the chain: no quorum remains to certify a change.
- A set of fewer than four cannot rotate a key, because the continuing validators are no quorum.
- A role change closes the client connections of that node.

## Settings of the exchange of changes in 0.5.0

As of the commit "Record each change's gain in peak, and the new defaults".

A node that takes a change from a client sends it to all validators, and then to eight each second. Each keeps one of the governance keys and one of each operator, and proposes them in its turn.

After epoch 0, each node states its epoch at the start of a connection and at each change. It drops the live messages of a validator in an earlier epoch, holds up to 16 of one in a later epoch,
and requests the missing transitions, each with its checkpoint. It stores them before it fetches any block or snapshot of their epochs.
A validator that cannot authenticate a dialer of an earlier epoch sends it the transitions instead of a TLS handshake. So a returning node needs only one address at which a validator still listens.

Connections between unchanged keys stay open. A node whose own key joins or leaves opens its stores again in its new role, which closes its clients' connections.
