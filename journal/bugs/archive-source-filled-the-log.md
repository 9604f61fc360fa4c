# An archive's source could fill its log and memory

**Found by** an independent tester of the clients and the API (a model).

**Symptom.** A source that responded with an error of 4 MB made the archive log over 200 MiB in 30 s. With a blocked log reader the archive reached 451 MiB, and one response of empty elements took it to 267 MiB.

**Cause.** The archive's client lacked the Go client's limits on errors and elements, and the log limited lines but not their length.

**Fix.** Both clients share those limits, and a source's headers have one too. Every text or error in a node's log ends after 4,096 bytes.

**Tests.** `TestArchiveLimitsTheResponsesOfItsSource`, `TestLogTruncatesLongValues`.

**Cost.** The end of a longer value is lost.
