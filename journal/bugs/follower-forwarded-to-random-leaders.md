# A validator outside the live rounds forwarded to random leaders

**Found by** reading the forwarding code, after a full-size run in which starved validators followed certified blocks and still accepted transfers.

**Cause.** Such a validator sent its whole pool to a random validator ten times a second. The receiver kept the batch for its own block, for eight heights. Among 300 validators, a transfer so waited about 3 s, by calculation.

**Fix.** It relays each transfer once, with a receipt, and the receiver becomes an entry node too. Release ec101492 understands those messages.

**Test.** `TestValidatorOutsideTheLiveRoundsSendsEachEntryOnce`.

**Cost.** One receiver admits 64 KiB a second from such a validator, about 550 transfers. The excess goes to other validators a second later.
