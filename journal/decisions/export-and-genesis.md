# An export retires its home, and each genesis is unique

**Problem.** After a new chain's launch, the exported homes started again, as enabled services do after a reboot, and finalized a payment that the new chain lacked. `genesis build` accepted the export of height 119 although 194 existed. And one home that was left from a rehearsal halted six validators, because the rehearsal had the same chain id.

**Retirement.** `export` writes `retired-CHAIN_ID` before its file appears, and only after every check and the write have succeeded. The marker is beside the key, not in `data`, because removing `data` is a documented repair. Deleting the log instead would not work: a home without a log obtains a new lease.
Operators also export to audit balances. `--draft` allows that and marks the file, so that the unsafe case cannot become a genesis by accident.

**The outdated export.** A required `--commit-hash` alone stops little, since the outdated export prints its own hash. A certified last block would settle it, but needs a quorum, and an export must work on a halted network.
So each operator can sign its own export's height and hash into its registration, and the build refuses an export below any of them. The genesis states the commit under its chain id, so every operator can compare it with its own export.
A hostile registrant can name a false height. The build then names that operator, and the coordinator can leave it out.

**Chain id.** Each build draws 32 random bytes. A build time would repeat in scripts with a fixed clock. A genesis without the field keeps its id, and the testbed, whose hosts each derive the genesis, omits it. The check that a successor's id differs from its predecessor's is gone, since it cannot fail.

**Checks.** A weight of a third among four or more validators needs a flag; with fewer, some validator always has a third. A supply below the minimum balance, or not above the fee, fails `build` and `validate`, but not `init` or `start`, because a running chain may have such a genesis.

**Account lists** accept CR line ends. Of 59 variants of a list as people save it, none was misread. The only ordinary form that is refused is `1.500000E+06`, which may have lost digits.
