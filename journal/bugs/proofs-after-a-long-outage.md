# Readers above 33% stopped for good after a long outage

**Found by** three independent testers (models). One of four validators was down for over 8,192 blocks. After its return, readers at 50% stayed at the
first block of the outage, and final transfers had no proof.

**Cause.** One response holds at most 8,192 commits, and the client could not join several.

**Fix.** The client searches upward, by doubling and bisection, for a height that has a proof. It then reads the commits down from there, 1,024 at a
time, and keeps one of each step, so that a retry or the next page continues. `GetProof` joins them into one file.

**Test.** `TestBlocksOfALongOutageAreProvedByTheFirstLaterCertificate`, which also forges a commit on the way.

**Cost.** A commit names only its predecessor, so no proof can be shorter than the outage. A stream reads each header of it up to three times.
The limit of a proof file rose from 4 to 128 MiB, which is 400,000 commits. Look-ups and streams have no limit.
