# A check of the installation, the upgrade and the manual

A checker that had written none of the code (a model) followed the README, the changelog and the manual as a user, on real processes.

## Method and results

| check | method | result |
| --- | --- | --- |
| The README's commands | A fresh clone; the tests on two cores | The devnet finalized its transfer in 88 ms. One test failed, see below. |
| Release archive | `deploy/release.sh`, its checksum, and every link of the unpacked manual | Three links led to the TypeScript package, which the archive lacked. It has it now. |
| Installation from a git URL | `go install MODULE/cmd/bulrush@COMMIT`, with the module's URL mapped to a local repository | It works. |
| Container | No engine was available. The build file was read, and its `go build` run directly. | The executable is static, and a node needs no temporary or user directory. The image itself remains untested. |
| Upgrade from 2bb55a1 | Five validators, an archive and an observer. Eight payers ran the old `transfer` throughout, against step 1 of the changelog, while one validator was replaced every 2 s. | New payments were final 1 s after the last validator voted. `resolve` settled the 11 open payments: 3 final and 8 expired. |
| Governance on that chain | Adoption, an operator key and a rotation under 1,000 transfers a second; a fee, a halt and two exports | No failure. The exports were identical. |
| Every transfer of that run | The 1,211 commands against the 26,548 ordered transfers, and balances against a replay | No wrong result, position or balance, and no double payment |
| The manual's launch | Its shell blocks, extracted and run unchanged | They work. |
| The recovery table | A crash, a lost home, a backup, a snapshot, a move in a stall, a planned move, a standby and a rebuild | Each voted within 3.1 s. The manual omitted the rebuild's `--accept-risk`. |
| Other procedures | An addition, a spend, a withdrawal with `--out`, and an export to a new chain | They work. A reinstatement on the day of the addition was refused with `churn_limit`, as documented. |
| Input files | About 240 variants of account lists, payment lists, genesis, configuration, proof, change and key files, with other encodings, separators and number formats | None was misread, and none caused a crash. |
| Repeated code | A search for six or more equal lines | Only generated code, the public copies of constants, set-ups of tests, and helpers of the two black-box checkers |

The README's commands, the installations, the upgrade and the manual's procedures were repeated at "Record the slow validators' return on the testbed", without a failure.

## Bugs

- [Retired keys misled both clients](../bugs/retired-keys-proved-new-results.md#a-second-attempt) in six ways.
- A read by time waited for its timeout in the first minute after a halt. The client learned of the halt only when the last block became too old. That block announces the next epoch, so `FindLastHeight` now fetches its transition.
- [An observer with one peer could not gain on a fast chain](readers-and-history.md#an-archive-at-200000-transfers-a-second).
- [Each hop of sparse links waited twice](closed-inbound-ports.md#two-waits-per-hop).
- `TestValidatorsKeysAndParametersChangeOnALiveChain` replayed a change at a validator that was 0.4 s behind the archive. The command then rightly reported the change's one result. The test now waits for that node's epoch.

## The duration of the tests

On two cores of a machine with up to 100 runnable threads, `go test ./...` took 6 min 45 s with the dependencies in the build cache, and 7 min 42 s with an empty cache.
Of its 800 s of CPU time, 290 s are the build, 220 s the simulator, 52 s `cmd/bulrush` and 33 s the ledger. The profiles of the six largest in-process packages are flat.
Only one sweep had no sample yet: the interruptions of a migration, whose package fell from 15 s to 3 s. The cores are 87% busy, so shorter waits could gain at most a minute.
The repetition took 8 min 49 s with an empty cache. New tests add about 20 s; the unchanged simulator tests were 26% slower, probably because of the machine's other load.

## Known issues that stay

No existing row had a cheap fix. Three are limits of information or space: no node has the missing proof, or the ledger exceeds the cap.

For distant slow readers, the code shows why they are never classified. A response leaves the window after 400 ms, which is just when a peer at 150 ms would count as slow. Two fixes were designed and not built:

- Classifying a response after it has left the window stops only readers that are always slow. Forty that alternate between fast and slow reads still fill it.
- Exempting every peer whose last response was timely for its distance ends the starvation. But peers that fake a distance could then keep a queue of two such round trips on a narrow uplink.
