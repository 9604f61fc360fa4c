# Signed changes, and verifiers that follow them

## Problem

Any change of a validator, key or parameter took a new genesis: hours of outage, a new history, and a new pin for every client. Bans stayed in the total weight, so the third attack
by 40 of 300 validators stopped the chain for good. Two validators that changed their addresses together stayed disconnected after 45 s, and a running archive followed no move.

The numbers below are arithmetic or come from tests. Only the chosen options were built.

## Where the state lives

| option | result |
| --- | --- |
| A change in any block, pending until the era ends | Every checkpoint and snapshot must carry the pending list and the membership. |
| **Only in an era's last block, which ends the epoch** | The state is a function of the genesis and the list of transitions, which every node keeps. A refused change leaves nothing behind. |

A transition holds the next set as a difference, two bytes for each unchanged validator, beside the changes as opaque bytes. So a client needs no rule of governance, and an old
one follows actions that it does not know. A full set with names and operator keys would have doubled the 30 KB of the certificate. Nodes replay the changes and compare the hash.

A commit names its epoch. Without that, a certificate of a later set with mostly the same keys verifies against the genesis, at a threshold that no longer means anything.

## Rules that differ from the first design

- **Churn is the greater of the weight that joins and the weight that leaves**, 15% a day. The sum of both, at 10%, needed three days to replace 40 keys of 300.
  Making banned keys free would have made the replay of a transition depend on standings, which it lacks.
- **Two budgets.** With one, hostile operators could rotate their keys to block their own removal.
- **No joiner counts toward the new quorum.** The design counted one with an ordered lease request, which needs requests from outside the set. The price is that a set of under four cannot rotate.
- **An operator's change names the consensus key instead of a sequence number.** A number per name would restart when a name is added again, and an old `leave` would apply.
- **The new key signs a rotation.** Otherwise an operator who sees a pending addition could take its key, and so refuse it every time.
- **The genesis never expires outright.** That would stop every program with one node after 30 days. It gets the check across nodes instead; only an explicit anchor fails.

## Treasury

| option | result |
| --- | --- |
| The ledger moves the funds in an epoch's first block | A third kind of history entry, in the index, the restore, balance proofs and two clients. |
| **An ordinary transfer that the epoch approves** | Outcomes, proofs, histories and the replay set apply unchanged. It can expire in a stall of over a window, provably. |

A published key signs such a transfer, so the batched signature checks in the pool, the ledger and clients have no exception. The pool sees no sender for an unapproved one, but the whole
balance for both: a leader reads a sender's funds from its first candidate, so a balance of 0 for forged ones would have let any forwarder censor the spend.

## What an operator met afterwards

| problem | options | choice |
| --- | --- | --- |
| A halted chain refused every read, like a node that contradicts its chain. | A new node state, in the API, the metrics and the alerts; or a condition on reads | A node that has reported the last block passes the read index at once, since no later block can exist. Clients exempt that block from their age limit, after they verify the halt. |
| Raising `minimum_balance` locked more of every account, and froze those below the new value. | Store the locked amount's version in each record; or lock the lowest value so far | The lowest value. It needs no state, so proofs, snapshots and the roll-forward stay as they are. The price is that a raise does not make accounts dearer to keep, only to open; `transfer_fee` does that. The first option was not built. |
| One signature by a wrong key made the chain refuse a change file for good. | Let the chain skip it; or remove it before the submission | The command removes it, with a warning. On the chain, anyone could pad a change with such signatures. |
| `propose` tested the churn limit at the expiry, a week later, so it accepted changes that `submit` then refused. | Test the present only; or the first time that fits | The present, and then the end of the period, which the output names. Signatures can take longer than a period. |

The container build file has not been built, for lack of a container engine. Its commands were run by hand instead: the static executable initialized a home and finalized
a transfer as user 65532 in an otherwise empty root directory, with a key of mode 0440 that root owned.

## Addresses

Flooding a record takes 90,000 messages at 300 validators, and a start has 300 records. Instead each hello carries the sender's record, and each node sends the hash of its table,
33 bytes, to one peer every 2 s. A peer that differs sends its table, about 40 KB, at most every 4 s. A validator that sees a later record of its own key, from a clock that was ahead, signs above it.

## Mistakes

- The epoch was first encoded in every commit. That changed each era id, and two simulator tests failed, one of which also fails for 2 of 8 other seeds without the change.
  Epoch 0 now omits the field, which also keeps the published vectors. That did not fix the cause of either failure.
- A first-era certificate was checked by its era id alone. A test with the right id and another era number found it.
- The verifier first required the transition that a last block announces. The summit proof of that block exists a round before the transition, so honest nodes would have been blamed.
- After a fee increase, the client blamed the nodes that refused its old fee. It now asks for transitions first.
- After the trust period, the check across nodes began at the latest known epoch. One node could first plant a forged branch by refusing a fee, and the others were never asked for those epochs.
- An unsigned change of 128 KiB made the consensus loop decompress 4,000 keys before it checked the authority.
- An archive computed the treasury's entries with the fee of the epoch in which it had started. Clients refused them, as a statement of the treasury across a change showed.
- A relayed record with a loopback address was stored but not applied, so the validator's own hello was no longer new.
- Address messages took the kind of membership changes, and the mesh swallowed those. Only the test on real processes showed it.
