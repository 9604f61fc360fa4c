# An address that accepted TCP hid the other addresses of a name

**Found by** an independent tester of peer connections (a model), on real processes.

**Symptom.** Validators never connected if the first address of each name accepted and closed, like a proxy without a backend.

**Cause.** Every dial took the first TCP connection.

**Fix.** Addresses with a failed handshake are tried after the others have failed, one at a time, the oldest failure first. A new order alone would let a near wrong address overtake a distant right one.

**Test.** `TestAddressThatFailsTheHandshakeDoesNotHideASlowerOne`.

**Cost.** Up to 2 s per dial for each such address that has since become unreachable.
