# Small-order senders and the locked minimum balance

## Anyone could spend from the all-zero address

ZIP-215 accepts keys of small order, and an all-zero signature is valid for the all-zero key. That is the usual burn address.

| option | why not |
| --- | --- |
| Reject such keys in the verifier | The verifier has no rules version, so it would change the validity of a stored, half-finished era. |
| Make the payload invalid | `ValidatePayload` does not know the block's rules version, and a forwarder could void the block of a leader that forgot the filter. |
| Never create such an account | Existing networks already have one, and it needs a new outcome in every client. |
| Drop the entry in execution, from rules version 1 (chosen) | |

The 14 encodings are 7 values with either sign bit, and their first bytes differ, so the check is one table look-up per transfer. Recipients are
checked only at admission: decompressing a key on every validator would let a leader buy microseconds per entry to protect a sender from its own signature.

An export may contain a funded burn address, and its supply must add up, so only plain lists refuse one. Addresses off the curve only get a warning
in a genesis: nobody can steal from them, and load tests fill their lists with hashes.

## The same 1,000 units could open every account

`lock_minimum_balance` keeps the minimum in each account that a transfer created. An account's index already says whether it is a genesis
account, so no record changes. Locking genesis accounts too would have frozen those that an export leaves below the minimum. The rejection is
`insufficient_funds`, because a new outcome would break the proof checkers of existing clients.
