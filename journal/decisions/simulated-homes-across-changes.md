# What the suite `changes` simulates beside the validators

**Problem.** The suite changed the set only on plain validators, and so missed the bugs of upstreams, standbys and homes that were offline. Its isolation check was off in every run with a change.

**Homes.** `GenerateChangesWithHomes` adds to each scenario of `GenerateChanges`, from a random source of its own, so the seeds of earlier tests keep their runs. It prefers the machines that the changes concern.
A standby starts without signing state, as after `init --recover`. One from a plain `init` would be a second first home, which is a documented limit.

**Addresses are not simulated.** They belong to the mesh and the address book, which the simulator replaces, so a model would test only itself. It draws the part of a move that the replica sees: a confirmed copy, or a standby that takes over. The tests of `internal/node` cover the addresses.

**Isolation.** A node counts as isolated if the validators that can reach it are a quorum neither in its epoch nor in a later one. Each new epoch restarts the check, since it can give that side a quorum.

**Refusals.** A run fails if a change applies after a node has refused it for good.
