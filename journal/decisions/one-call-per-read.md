# A URL is not a node

**Problem.** The client called `GetAccount` with `wait_for_new_blocks`, and then read the final height with a second call. Behind a round-robin proxy, the second call reached an archive that was 1.5 s behind: 5 of 18 `history` and `blocks` commands omitted a final transfer and exited with 0.

**Decision.** No response depends on an earlier call.

| assumed one node | now |
| --- | --- |
| the wait, then the height | The height of the waiting call is the end of the range. |
| a history's last page, whose end the archive chose | The request has `to_height`, for which the archive waits, and the count decides. |
| `not_found`, then `GetStatus` for the node's retention | The error has a `Pruned` detail if the node lacks blocks. The retention records are gone. |
| a commit chain, then the blocks below it without a wait | The read of the blocks waits. |

The same script, with haproxy and the new transfer format, now has 0 omissions in 18 commands. `status` and `peers` still print two calls side by side, which decides nothing.

**Staleness.** A lying node can claim to have waited, and send an old state with a valid proof. Only block time shows that, so a block that is a minute older than the client's clock makes the result stale. A shorter limit would fail on machines with a slightly wrong clock. A wrong clock costs an error, or this protection, and never a false balance.

**A stale result is returned with its error.** In a stall `account` used to succeed. No node can then show that it has every final transfer, so the command prints the balance and fails, as `blocks` and `history` already did.

**Thresholds above 33%.** The read index covers only 33%. A node's own height at 50% can be below another node's, so the old default end of `blocks --threshold 50` could omit a transfer even without a proxy. The range now ends at the height for 33%, and the command fails if that block does not reach the threshold in time.

**Without a pinned genesis**, `account` compared two nodes and replayed the blocks between their states, in 268 lines. It now checks the ordinary proof against the genesis that most of three nodes have. One lying node of two now causes an error only if it lies about the genesis.

## Settings of reads in the Go client in 0.5.0

As of the commit "Record each change's gain in peak, and the new defaults".

| transfer not found | None. `ErrNotFound` takes all nodes, or three and one that holds every block, while the others get 4 s. All may lag. A poller should list few nodes. |
| pruned | None. It takes every node. A stream waits a minute for those that fail, and then ends with another error. |

1. The client asks three nodes (8 for a height) for their state after the read index. That is one call, so a URL may be a load balancer.
2. It takes the highest response with a proof. One honest, current node suffices, if it responds within 2 s of the first. A higher response without a proof yields after 10 s, or after 2 s once three are proved.
