# `--take-over` was dropped in a new home with a retired `node.key`

**Found by** an independent test of the fixes to validator identities.

**Symptom.** A new home had the genesis key as `node.key` and the current one as `next.key`, as a mounted key leaves them. After `start --take-over` it stayed a standby.

**Cause.** The home began as a validator of the genesis, and `Run` kept the order across a change of the role only for an observer.

**Fix.** The order is kept unless the node has been in service as a validator. After two rotations the home passes an epoch that has neither key, so a retired key fails at once only without a `next.key`.

**Cost.** A home that starts with `--take-over`, and learns while catching up that its key was removed, now stops with the error that its next start would give.

**Test.** `TestNewHomeWithTheRetiredGenesisKeyTakesOverItsNextKey`.
