# One client's copies of a transfer excluded the resends of all others

- **Found by** a review (by a model) of the API's limits.
- **Symptom.** While one address held 32,768 copies of a transfer behind a nonce gap, another's resend of a pending transfer got `unknown` with `overloaded`.
- **Cause.** The limit on further waiters of a transfer was one counter for all clients.
- **Fix.** The last 4,096 are a reserve. An address gets half of what others leave of it, and at least 16.
- **Cost.** One address can hold 30,720 instead of 32,768, and the bound grows by 16 waiters per address with an open call.
- **Test.** `TestRepeatedWaitersOfOtherClientsDoNotExcludeAResend`.
