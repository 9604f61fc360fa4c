# Independent review

A model that wrote none of the code read `storage`, `p2p`, `history`, `catchup`, the consensus packages `dag`, `admission`, `schedule`, `finality` and `wire`,
and the restart code of `replica`. It compared them with the protocol rule by rule, and with the known behavior of the system calls and libraries.
It did not read the round logic, unit fetching or dissemination, which the simulator exercises. Each defect below has a test.

## Defects fixed

| defect | evidence | fix |
| --- | --- | --- |
| A validator with a wiped block store answered start-up queries with era 0. With one hostile answer beside it, a peer that had lost its signing state could resume in an era in which it had signed. | The answer had era 0 and the log era 5. The double signature was argued, not reproduced. | Answers use the later of the log's and the store's checkpoint. |
| Citations shared by pending units were charged to the first one only. | Removing that unit left 5.7 MB under a budget of 256 KiB. | A reference count per peer. |
| A tip proof could have 16,384 links, which a hostile signer can invent. A node keeps, logs and relays them. | By calculation: 512 KiB per signer and equivocator, 800 MiB for 40 colluders. | At most 2 * (`era_rounds` + 256) links: 32 KiB, or 50 MiB for 40 colluders. |
| Each unit of a validator that nobody cites kept its own window certificate, 13 KB at 300 validators. | 4 certificates for 4 units. | One is shared along the chain. |
| One catch-up response just before the deadline doubled the timeout, and late responses were ignored. | With a third of the peers trickling, 327 of 400 blocks in 15 s. On a 1 MB/s link, 372 in 80 s. | Three times the median latency over peers, late responses included: all 400 in 8.5 to 11.4 s and in 47 s. |
| Catch-up block responses could be padded, and buffered records keep their whole response in memory. | 17 padded responses, no penalty. | Padding is invalid. |

The first fix for the timeout was a wrong guess: the median of the last 15 responses. Slow peers come to hold all 12 request slots and then answer together,
so they fill any short window. One sample per peer bounds their share. The catch-up figures are in virtual time, from `go test -v -run BulkTransfer ./internal/catchup`.

## No defect found

- **Write-ahead log and block store.** Cuts and bit flips at every byte of the log; crashes and I/O errors at every file operation, also during repair.
- **Rules V0 to V5, the schedule and the summit detector.** Each rule has units just on either side of it.
- **Peer mesh.** Its tests passed 15 times under the race detector.
- **Decoders.** Each fuzzer of these packages ran for 70,000 to 500,000 inputs. That is a smoke test, not a campaign.
- **Limb bounds of the vectorized verifier.** See [vector-verifier.md](vector-verifier.md).

## Left open

These come from reading and were not measured.

- In full rounds, a hostile validator that collects a new window certificate for each unit still makes every node store each of them until the era ends.
  Only the rate of endorsements limits this.
- The limit on tip links refuses an honest proof for a unit more than 1,024 units below its tip. That takes an era that overruns by at least 256 rounds.
- `TCP_USER_TIMEOUT` also applies to a zero window. A peer whose budget pauses reading for over 5 s is disconnected and redialed, and loses its queued messages.
- A restore [rolls forward](catch-up.md#a-snapshot-that-outlasts-its-retention) with one request at a time, so peers that answer slowly with one block each reduce the rate of transfers that it can follow.
  The simulator's application does not roll forward; only the tests of `ledger` and `catchup` cover it.
- The in-memory file system never evicts a page. After a failed sync, Linux may also return the device's old content without a power loss.
- No test cuts the power of a real disk at chosen points. The crash tests assume that a torn write leaves the other bytes of its sector intact.
