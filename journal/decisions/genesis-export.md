# Exporting a halted network into a new genesis

**Problem.** The validator set is fixed, so lost or banned validators are replaced by a new genesis. That is needed most when the
network has no quorum, so the export cannot rely on peers or on a new certificate.

**Options.**

| source of the state | drawback |
| --- | --- |
| The latest certified snapshot | Verifiable, but up to two snapshot intervals old: it drops transfers that were reported final. |
| The API of a running node | The state moves during the export, and a node without a quorum may refuse reads. |
| The files of a stopped node (chosen) | No proof. Operators compare the height and the commit hash, and take the highest. |

The output is the CSV account list that `genesis build` reads anyway. Nonces are dropped, because the new chain id invalidates old signatures.

**What failed.** The first version replayed the block store only, and passed a process test that exported after SIGKILL. It was wrong
after a power loss: a block is reported once the write-ahead log is synced, and the block store is synced later. With the store rolled
back and the log intact, it exported height 0 although a transfer was final at height 1, with no error; the supply check cannot notice a
missing transfer. The export now opens the replica without peers, which executes the blocks that the log proves final, as a restart does.
`TestExportIncludesBlocksThatOnlyTheLogHolds` covers it.

## The file must carry its origin

**Problem.** The height and the commit hash went to standard output only. `genesis build` accepted an export that was cut in half, and one that
was 4,938 blocks old, without a word.

| where the origin goes | result |
| --- | --- |
| a trailer | A cut removes it, and the rest is a valid plain list. |
| a second file | It can be left behind, with the same effect. |
| several comment lines at the top | Needs rules for a partly present header. |
| one comment line at the top, with its own checksum (chosen) | Costs a second pass over the accounts. The first version skips the line. |

The line has the same SHA-256 as the new genesis' `accounts.sha256`, so any operator can compare a published genesis with their own export.
A file cannot show that it is the newest. The build prints the height, and `--commit-hash` makes the operators' agreement a check.

**What failed.** A spreadsheet quotes the line and appends a separator, which the reader took for an account above the header. And a trial
that kept the chain name produced the *same chain id*, because no balance had changed; every old signature would have been valid again. The build
now refuses that.
