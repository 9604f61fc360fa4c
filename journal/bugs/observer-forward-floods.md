# Observers flooded their own links after a stall

**Found by** an independent tester of the API (a model), on real processes.

**Symptom.** After a pause of 4 s at 6,000 transfers/s, six observers stayed in `catching_up` for over two minutes. Under overload, a transfer waited 60 blocks at an observer and 7 at a validator.

**Cause.** An observer sent its oldest pending transfers every 100 ms, up to 12 MB/s, without any feedback. A validator reads 1 MiB/s from it, so its requests for blocks waited behind the repeats,
and it never learned that they were final. It was not told which transfers a full validator had refused.

**Fix.** A validator responds to each batch with a receipt (optional message kind 131) that names the refused transfers. An observer has at most 64 KiB without a receipt per connection.
It repeats a transfer only after a refusal, or at another validator after twice the usual wait, doubling from 0.5 to 4 s.
A validator that follows certified blocks used the same code. Its batch replaces its previous one, so it still repeats, but waits for the last batch to leave its link.

**Tests.** `TestObserverDoesNotFloodItsLinksInAStall` (51 MB for 0.5 MB of entries without the fix), `TestOnlyRefusedEntriesAreSentAgain`, `TestUnexecutedEntryReachesEveryValidator`.

**Result.** The observers are current within 1 s of the end of that load. Under overload the wait is 10 blocks at the median and 17 at p99, against 8 and 11 at the validators of the same run:
the transfer waits in the observer's pool and then in a validator's.

**Cost.** A transfer that a faulty validator drops is repeated after 0.5 s instead of 0.1 s. A validator of the previous release sends no receipts, and gets at most 64 KiB/s, about 450 transfers, from each new observer.

**Failed attempt.** A receipt with one flag for the whole batch, and a fixed first delay. Accepted transfers were then repeated to all four validators and took their capacity, and the median was 19 blocks.
