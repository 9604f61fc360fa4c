# One collection for the tips of all validators

## Problem

A leader can send each validator a proposal of its own. Each confirms it, so each has its own tip, and the next leader needs a quorum of those confirmations. Every validator then collected
endorsements from every other, and verified every other's proof. At 300 validators that is about 1,000 messages, 52,000 signature checks and 3.4 MB for each node: 5 s by estimate,
at five validators to a core. It costs the attackers one ban, so 40 can do it 40 times. The existing attacker made only a few variants; `private_proposals` (8f80bd2) makes one per validator.

## Options

| option | verdict |
| --- | --- |
| Admit a fork that a first-chain unit cites, without endorsements | The citing validator can equivocate too, which is the layered bomb. |
| An echo step before each confirmation | It prevents the attack and lengthens every honest round. |
| Aggregated signatures in proofs | They cut the checks and leave the messages. |
| **Validators sign their tips, and one collector has them endorsed together** | Built. |

A proof never needed the signers, only that a quorum endorsed a set with the tip. Endorsers apply the rule of one tip per signer to each signed part, so the bound is unchanged, and so is the stored proof,
except that a set may now have several tips for one equivocator.

Two traps:

- **The collector's own endorsement must not pass as its signed tips.** Anyone could replay it and use up the collector's slot with another validator's tip. The two digests differ.
- **One hostile offer can block the whole set.** Its signer first has the endorsers record another tip. A refusal without proof would let hostile endorsers exclude honest signers, so an endorser returns the
  contradicting signed set. It also records all other parts at once, so no further conflict can be made afterwards. Endorsers do not log signatures; after a restart they refuse in silence, and the collector
  falls back to separate collections after 3 s.

## Results

`bulrush-sim latency` with CPU costs and 3,000 transfers a second, single runs. The state before is commit 9db52b3, measured one commit earlier.

| scenario | variant | collections | longest finality gap | p99 |
| --- | --- | ---: | ---: | ---: |
| `private-proposals`, 100 validators, 4 s | separate collections, 3 attacks | 177 | 1.81 s | 2.43 s |
| | merged (3aaabc4), 5 attacks | 32 | 0.46 s | 1.06 s |
| `deep-forks`, 100 validators, 8 s | separate | 55 | 1.07 s | 1.23 s |
| | merged | 13 | 0.97 s | 1.19 s |
| `private-proposals`, 300 validators, 3 s | merged, 5 attacks | 217 | 2.84 s | 3.8 s |
| | and only volunteers collect in a stall, 3 attacks | 25 | 1.89 s | 2.8 s |
| | the same with seed 2, 5 attacks | 156 | 2.23 s | 4.1 s |

The run at 300 with separate collections did not finish within 280 s of real time.

We had expected merging to be enough. But two such leaders in a row stall the round, and every stalled validator then collected for the first peer that polled it. What remains
is several attacks in succession, after which three collectors each broadcast a bundle of 350 KB.

## Who collects

Any peer can claim to lack a fork. Each rule that we tried first let hostile peers start a collection at every node, once per exposed equivocator: a random delay (the first release),
any timeout, any stall. Reading the code found the last gap, without a run: a hostile leader could cause a timeout and then request every validator's units while refusing offers. Now eight volunteers
collect on request, and so does a leader within eight rounds of the equivocator's last unit or after a timeout. Everyone else does so only in a stalled round, as a collector or for one.

The volunteers were first drawn in private. In `deep-forks` at 300 validators, seed 2, a validator that had fallen behind then searched for one at four requests a second, once for each old fork,
and its clients waited 34 s. They now follow from the leader schedule.

## On real machines

`deep-forks` with two such leaders, 300 validators, commit a474439, one run that lost a machine: the longest gap was 2.6 s, above the goal of 2 s. Latency rose for about three seconds after each of the two,
and the median stayed under 0.5 s through the other attacks. By our count the collector handles about 2,000 messages. Longest gaps in the simulator, `private-proposals` at 100 validators for 4 s, seeds 1 to 4:

| variant | gap in ms |
| --- | --- |
| Each validator fetches the evidence from the collector | 647, 654, 767, 842 |
| The collector sends that one record with its request (shipped; not run on real machines) | 554, 539, 753, 763 |
| Also only three parallel requests before it has evidence, and a wait for offers of up to 500 ms instead of 150 (not committed) | 653, 914, 729, 561 |

## One round for the repair

`deep-forks` still had a gap of 2.6 s on the testbed. A trace of one `private_proposals` leader among 300 simulated validators showed four causes:

| cause | change |
| --- | --- |
| The repaired bundle has two bodies per validator and exceeded the page limit. It also omitted the collector's own fork, which every other fork seemed to cite. So nobody could accept it, and all fetched for 350 ms. | That bundle may have 1 MiB, and starts below the forked proposal. |
| Two timeouts passed during the repair. Further collectors and the volunteers repeated it, and three leaders broadcast. | Each of the two steps restarts the timeout once. A backup waits for a better leader's collection. |
| The collector shared its units, which cite a fork without a proof, and so made every validator fetch. | It shares nothing in such a round. |
| If a quorum had confirmed a backup instead, the validators with a fork stayed blocked. Each later leader collected for a few, and they failed as leaders. | The next collector takes all offers before it proposes. |

Seeds of one attack in 2.7 s, at 3,000 transfers a second:

| variant | gap, s | p99, s |
| --- | --- | --- |
| before, three seeds | 1.39, 1.28, 1.21 | 2.7, 1.9, 2.2 |
| only the timeouts | 1.42, 0.94, 1.65 | 1.9, 1.5, 2.1 |
| and the bundle, and no sharing | 0.84, 0.82, 0.72 | 1.4, 1.3, 1.4 |
| and no hedge in the next round, and one collection at a time | 0.90, 0.89, 0.78 | 1.2, 1.3, 1.1 |
| a seed in which a backup led: before and after the last change | 0.76, 0.32 | 2.2, 0.7 |

We had blamed the timeouts alone; without the complete bundle, longer ones gain nothing. A hostile collector after such a leader can now hold a round for five timeouts, which costs its accomplice's ban.
