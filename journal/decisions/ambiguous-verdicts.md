# Blocks whose verdict an earlier build left to chance

## Problem

Up to ec101492, a block with a transfer from the [key -B](../bugs/negative-base-point.md) was void or valid depending on the processor and the pool. So a home can hold three kinds of such a block:

1. Void, and a quorum signed that result. It must replay as void for good, although its signatures are valid.
2. Void or valid in a split without a quorum. All validators must reach one result.
3. Valid, while a quorum signed it as void. The node has halted, and must take the quorum's result.

## Options

| Option | Verdict |
| --- | --- |
| Reproduce the old verdict under rules version 2 | Impossible: it was no function of the block. |
| Keep every stored result | Serves 1, but a split never ends. |
| Execute every block above the certificate file again | Serves 2. After a kill, the certificate of a reported void block can be only in the log. In the simulator, all four validators then retracted it. In case 3, the node halts again at every start, even without its ledger. |
| Let a certified commit void any block | Not needed, and it would hide a quorum's error in rules version 3. |
| Execute a block again unless the node's own log shows a quorum | Built first (eb6750b4), and wrong. An independent test let a paused validator complete a void certificate while five of seven were stopped. Those five then certified another result, which retracted final blocks. In the other order of starts they halted. |
| Let each side switch once over a third has signed the other result | Not built. In a tie, both sides can switch at once, which gives two certificates. |
| **Keep a signed result until it can have no quorum, or a certificate replaces it** | Chosen. |

A block is *ambiguous* if its rules version is 1 or 2 and it has a transfer from -B. A certified commit without outcomes makes it void. The replay stops before an uncertified one, and the replica decides:

1. If the log shows that a quorum signed the node's commit hash, the stored result stays.
2. If the era has ended, catch-up brings the certified commits. Otherwise the validator first asks its peers for them, up to eight times. Catch-up executes no ambiguous block without a proven commit.
3. A stored void result is replaced only if a third of the weight has signed the commits that follow from a valid one, which the node speculates. The void result can then have had no quorum. A valid result changes only through a certificate.
4. A power loss removes stored results, but not the units that name them. The validator then takes a block as void if its own units contradict the valid result, under the same condition.

## What remains

- While under a third has signed the valid result and no quorum the void one, the absent validators decide. If they never return, the chain needs an export. `TestKnownIssueSplitWithAnAbsentValidatorWaitsForIt` shows it.
  No rule on the existing signatures avoids that. Take four validators, one of them absent. With two void results and one valid, a void certificate may exist, so progress needs the valid one to switch. In the mirrored case the void one must switch.
  If a rule allows both, a tie of two and two lets one validator of each side switch, each without seeing its partner. Old signatures stay valid, so both results then have three. One of the two cases must wait, unless the validators first agree on a result in a further protocol, which is not built.
- A result that a validator had only attested, for a block that it had not yet stored or named as finalized, is not kept.
- Hostile validators that sign both results count toward the third of rule 3. No rule can resolve a tie without that risk.
- The rules apply at a start. A validator that learns of the deciding signatures or certificate later needs one more restart.
- A ledger that became durable above the wrong result, at a snapshot height, must be removed by hand. The status names that.
- In a split, each half attests its own commit hash. With two validators of four, that gives proofs of 16%, below the weight that computed a wrong result.
