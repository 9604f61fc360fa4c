# An advertised wildcard directed dials at a node's own host

**Found by** an independent tester of peer connections (a model), on real processes.

**Symptom.** A validator that advertised `[::ffff:0.0.0.0]` made its peers connect to their loopback interface.

**Cause.** `netip.Addr.IsUnspecified` is false for the IPv4-mapped form, and only resolved names were filtered.

**Fix.** The mesh neither records nor dials an advertised wildcard in any form. The genesis check is unchanged, so that every existing genesis still opens.

**Test.** `TestAdvertisedMappedWildcardIsNeitherRecordedNorDialed`.

**Cost.** None.
