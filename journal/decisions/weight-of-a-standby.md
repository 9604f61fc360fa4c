# Which process has a validator's weight

## Problem

A standby takes its key's connection when the holder is unreachable, and everything that arrived there had the key's weight. That [stopped a chain](../bugs/standbys-kept-holders-apart.md),
[forked one](../bugs/standby-passed-the-rebuild-guard.md) and [gave an old balance](../bugs/standbys-lowered-the-read-barrier.md). Peers of 0.5.0 refuse any new field.

## Options

| option | result |
| --- | --- |
| Give the slot only to the lease's home | A node with an outdated table, such as a new home, would refuse every holder. A rebuilt home, which no lease names, could not vote. |
| The receiver judges each response by the sender's hello | The same outdated table decides, exactly when the barrier matters. A relayed response has no hello. Used only for dials and relays, where an error costs traffic. |
| **The sender states that it lacks the lease** | Chosen. It sets `HasLostData`, which 0.5.0 already ignores in the barrier, with the highest `VoteHeight`. |
| `HasLostData` alone | An owner can have that flag while the stalled chain needs it. Its peers would then never resume. |
| Ask again at once after a response from before the key's lease | Tried: 450 queries a second at a lagging peer, which paused the honest sender. The query now keeps its interval. |
| A rebuild tells a standby from a replaced home | Impossible. Both come from `init --recover`, and a lost holder is as silent as one that is cut off. Only its operator knows. |
| That operator's statement is `--exclude` | It would discard the new home's inventory, which can have a unit of the rebuilt key. Using that inventory anyway would let a hostile validator block each rebuild. So `--lost` is a second flag. |

## The sums of weight over peers

| sum | a standby counts |
| --- | --- |
| Read barrier, resumption, rebuild, choice of relays and of the read index's collector | No longer |
| Units, certificates, read index statements, holders among the responses | Never did: only an owner signs or claims these. |
| An observer's check that it is current | Only while the standby is in service, so within seconds of a certificate |
| The quorum that ends the start-up query, and the role `needs_override` | Yes. Lost homes must be able to follow the chain and name their remedy, and neither permits a signature. |
| Standby mode, shortage of links, later rules, incompatible versions | Yes. They describe links and releases. |

2,000 seeds of the suite `standbys` broke no promise.
