# Which process of a key gets the validator connection

## Problem

A peer keeps one connection per validator key, and the newest handshake won. A second home therefore displaced the
signing process at every dial. The release before leases answered with a dial of the node's own address and with
disabled connections. That found a duplicate only if it listened at the registered address: in an operator's test,
`bulrush_p2p_duplicate_key` was 0 on both processes in 90 of 90 samples.

## Options

| option | result |
| --- | --- |
| The home id alone decides | A disk image has its original's home id, so the two would replace each other's connections for ever. |
| Each process claims its own rank in the hello | No lease table in the mesh, but a claim changes at each grant and needs its own update message. A paused former holder keeps its old claim. |
| **Token, then home id, then the first to connect** | Chosen. Equal ranks never displace each other, so nothing oscillates. |
| The standby takes an ordinary observer slot | 300 standbys exceed the observer slots, and a flood of observers could prevent a failover. |
| **One standby slot per validator** | Chosen. It costs one descriptor per validator. A third process takes an observer slot. |
| Move a connection between slots | Saves one handshake per peer at a failover, but the reader, budgets and queues of a connection would change under it. The standby dials again instead. |

## Consequences

- A home that restarts after a power loss ranks below its dead predecessor's token. The peer pings the old connection
  when the new one arrives; the reset that follows promotes the new process.
- A paused holder keeps its connection for 30 s or more, so lease requests travel over standby connections.
- The hello now goes in both directions, which adds one round trip to a dial by the arbiter.
- Peers tell each process whether its key has a second one. It believes a third of the others' weight, so hostile
  validators cannot raise the alert.
- Two validators that both fail over to unknown addresses do not find each other. That needs relayed address records.

## A limiter that credited time twice

Readers passed the time of their frame header to limiters that they share. `rate.Limiter` stores that time even if it is
older than the last one, and then credits the interval again: with each tenth call 5 ms old, 4 MiB/s admitted 19.9.
`sharedLimiter` never lets the time fall. Calling `Allow` instead is not enough, since it reads the clock before its lock.

## Measurements

Seven idle validators on loopback, with two homes that swapped roles six times. The standby voted 2.1 to 2.6 s after a
SIGKILL or SIGSTOP of the holder, and after 8.4 to 8.6 s in the last three swaps, beyond the key's three credits.
Both processes reported each other within 1.1 s. The simulator's `single_signer` check fails 32 of 200 `failover`
seeds if any home may resume a lease, and none of 6,200 otherwise.
