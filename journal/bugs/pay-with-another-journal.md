# `pay` paid rows again with another `--out` or an older journal

- **Found by** a review of the manual's limits (a model).
- **Symptom.** After an interruption, a second `--out` paid every row again. A journal from a backup paid the rows that were signed after that backup.
- **Cause.** The journal beside `--out` was the only record of the payments.
- **Fix.** A registry in the user's configuration directory lists the journals of each key and list of rows, with the length and checksum of each at its last new transfer. It is written before those transfers are sent.
  `pay` refuses another journal while one with the same rows or CSV path is unfinished, a journal that lacks that prefix, and a finished CSV file without `--repeat`. The same rows in a file of another name are a new payroll once the first has finished.
- **Cost.** One more atomic file write per 2,048 rows. A program that pays one file repeatedly needs `--repeat`, and one without a writable home directory needs `--state-dir`.
- **Tests.** `TestPayRecognizesItsPaymentsWithAnotherOut` and `TestPayRefusesAnOutdatedCopyOfItsJournal`.

## What remains

A second machine, or a backup that restores the registry with the journal, has no record of the later transfers. These options would take it from the chain:

| Option | Why not |
| --- | --- |
| Payment ids derived from the rows, and a search of the sender's history | It needs an archive, which `pay` does not. A transfer of the lost run can also be pending for a whole window, so every first run would have to wait 60 s. |
| The sender's proved entry count in the journal | Any other payment from or to the key changes it, so it cannot tell a lost run from ordinary use. |
| A registry beside the key | The manual advises mounting keys read-only, and it would be copied and restored with the key. |
