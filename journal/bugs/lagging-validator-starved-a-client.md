# A lagging validator starved a client that had no other node

**Found by** an independent test of the clients, before any release had the [redirect](../decisions/simple-clients.md#the-redirect).

**Symptom.** One of 16 validators was 250 ms from its peers. It refused a client that listed only it until the transfer expired, while another client of the same address sent 100 transfers a second and failed over.
Clients share an address behind a proxy or a NAT.

**Cause.** The node recognized a resend by one stored signature per address. The busier client always took that slot, and never returned.

**Fix.** The node adds each redirected transfer to a Bloom filter, and does not redirect a request that has one of them. Two generations of 1 MiB keep it for at least the expiry window.
A Bloom filter has no false negatives, so a flood can only make the node redirect less.

With only that, each new transfer was still refused once. The same test found that the Go client then kept its window closed, and took up to 71 s.
So any resend also exempts its connection for 1 s, and the node samples per connection as well as per address. Two returned samples in a row exempt for 30 s.

| rejected option | reason |
| --- | --- |
| A table of refused ids | A flood evicts entries, or the memory has no bound. |
| Exempting the address at every resend | Random clients behind one address return by chance all the time, and would never be redirected. A connection has too few refusals for that. |

**Tests.** `TestResendExemptsItsConnectionDespiteOtherClients`, `TestLaggingValidatorAdmitsAResendDespiteOtherClientsOfItsAddress`, `TestFloodEvictsNoRedirectedTransfer`.

**Cost.** Up to 2 MiB, and a hash per transfer while the node redirects. By calculation, a stream of 12 transfers a second with random resends among 300 nodes is exempt for 4% of the time. A false positive also exempts its connection.
A client whose proxy merges its connection with that of a client that fails over is exempt for only 1 s at a time. The effect on `burst-random-entry` was not measured alone.
