# The testbed's audit and the devnet failed on a node that was briefly unavailable

**Found by** a developer (a model) who ran the process tests on starved cores and with pauses of 0.2 to 3 s. A full CI run under heavy load showed the audit's failure too. The devnet's was found by reading.

**How it showed.** A correct run ended with `P3 unreadable_order: archive: read account 783: node is unavailable: catching_up`.

**Cause.** After a stall of 2 s, or when it is behind, a correct node is `no_quorum` or `catching_up` for a moment. The audit read 2,000 accounts from the archive and counted one such response as a violation.
The devnet read the nonce of its sample transfer once, and exited on the same responses.

**Fix.** The audit repeats an account read or a scrape after such a response or a timeout, within its limit of one minute. Once the drain has ended, a retry stops the status polls, so a node gets no more time to return.
The last status request to the archive is repeated too. The report counts these as `audit_retries`, and the tests allow none on an idle machine. The devnet repeats the nonce read within its start timeout.

**Tests.** `TestAuditReadsEveryAccountOfANodeThatIsBrieflyBehind`, `TestRetriesOfTheAuditEndAndDoNotExtendTheDrain` and `TestSampleTransferOutlastsABriefStall` fail without the retries.

**Cost.** A node that stays unavailable is reported a minute later.
