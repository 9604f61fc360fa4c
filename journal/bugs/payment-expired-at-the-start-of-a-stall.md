# A payment from the start of a stall expired unsent

**Found by** an independent test of the Go client, with three of seven validators stopped for 45 s. Up to 137 payments ended `refused` with `SendCount` 0.

**Cause.** No client can tell a stall from a slow block at once, so it signs for about 2 s more. Those transfers waited in the backlog beyond their expiry.

**Fix.** No node has seen such a transfer, so `SendPayment` signs the payment again, ahead of later callers. Another process can have sent a stored one, so `SendStoredPayment` first has its expiry proved.
A payment with its own expiry or a limit of refusals ends as before.

**Test.** `TestPaymentSignedAtTheStartOfAStallIsSignedAgain`. It replaces an expected-failure test whose chain never resumed.

**Cost.** Without a `Timeout`, such a call lasts for more than one expiry window.
