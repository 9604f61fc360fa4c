# The TypeScript client proved each expiry with its own call

**Found by** an independent test of the clients. A service repeated 30,000 stored payments that had expired unsent. After 90 s, 63 to 92% were not final, and the process had up to 8,731 descriptors and 1.4 GB.

**Cause.** Each expiry took one `GetExpiryProofs` call, without a limit, and so its own HTTP/1.1 connection. Each timeout resent the transfer.

**Fix.** One call has up to 256 transfers of one second, and two calls are open per node and threshold. In one run on shared cores, all 30,000 were final after 52 s, with 36 sockets and 715 MB.

**Test.** `expiry-queue.test.ts`.
