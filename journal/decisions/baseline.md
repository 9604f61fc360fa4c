# 2bb55a1 is the baseline

**Problem.** Rules version 2 replaces the signing mechanism, the transfer format and the ledger's records. Claims about speed, and about stored data that still opens, need a fixed point of comparison.

**Decision.** Commit 2bb55a1 is the baseline for measurements and for compatibility. Its homes are recorded in `cmd/bulrush/testdata/compatibility/2bb55a1`, beside those of c0ae835 and 2a448cc. The executable of that commit wrote every file and every expected value.

| recording | killed | has |
| --- | --- | --- |
| `era-middle.zip`, 375 KB | in round 15 of 32, at height 141 | a ban, a restored snapshot, a proof file, two pending payments |
| `era-end.zip`, 389 KB | in round 33, at height 158 | the same |
| `pruned.zip`, 1,956 KB | in round 16, at height 4,204 | the same, index files on each node, and two validators that have pruned below 1,543 |

**The ban.** The earlier recordings made a validator equivocate by starting a copy of its home. 2bb55a1 is built to detect such a copy, so the recorder runs that release's testbed with `fork_bomb` instead.

**The pending payments.** A proxy fails from the first submission on. It drops the payment of `payer-4.key` and forwards that of `payer-5.key`, so both nonce files hold an unresolved payment and only one of the two was executed.
