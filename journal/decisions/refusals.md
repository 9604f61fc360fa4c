# Refusals and nonces that a caller can act on

## Problem

A caller who is told `refused: stale_nonce` signs the payment again, so that refusal must be as reliable as `final`. It was not. A node that had pruned the
block inferred it from "the nonce is used and I cannot find this id". The client believed any three nodes, and skipped other refusals while it looked for them.
During an overload it therefore found three hostile ones for 13% of the transfers. The median of three nodes gave 5.5% of new wallets a false nonce.

## Finding the other transfer

| option | verdict |
| --- | --- |
| More votes | Same flaw: hostile nodes are the ones that still respond. Not built. |
| Scan recent blocks, and use the account index on archives | A validator would say `unknown` for blocks on its disk. Not built. |
| A second key in the id index | Old segments lack it, so an upgrade would rebuild the index that look-ups need. Not built. |
| A separate index by sender and nonce | Chosen. It costs 8 bytes per transfer on disk and 32 in the block cache. Its CPU cost was not measured by itself. |

The refusal carries the other transfer's final result, so the client verifies it on the path of any final result, with the same cached proof.
It writes its own sender and nonce into that transfer before it computes the id, so there is no comparison to forget.

A restarted node without a quorum returns what a stored certificate covers. Our first test expected `final` for the very last payment too, and failed
once results came from summit proofs, which are not stored. That payment is `unknown`.

## The first nonce

A nonce that is too high leaves a signed payment waiting. One that is too low is not harmless either: a recurring payment then has the id of
an earlier one, and is reported as applied. A proof of the last transfer gives only a lower bound, and none exists once the block is pruned.

So the sample is fixed before any response arrives, and a failed node is not replaced. With 40 of 300 hostile, 8 unanimous nodes or the median
of 31 are wrong about once in 10 million samples, by calculation. The price is an error while over half of the listed nodes are down.

## Two commands, one key

A lock alone does not make two commands two payments: the second may read a lagging node, or follow a command that was killed. So a file beside the key
holds the highest proved nonce and the transfers without a result. The lock is held until the result. Releasing it after signing would let commands overlap,
but a refused one would then leave a gap before the others.
