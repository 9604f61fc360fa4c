# An advertised name led peers to their own host

**Found by** an independent tester of request histories (a model), on real processes.

**Symptom.** A remote validator advertised `LOCALHOST:PORT`, and its peers connected to that port of their own loopback interface.

**Cause.** The check compared the text with `localhost`, and nothing checked what a name resolved to.

**Fix.** The comparison ignores case and a final dot. A dial drops the loopback, link-local and unspecified addresses of a name that a remote validator has advertised.
Names in the genesis and in the node's configuration are trusted as before.

**Tests.** `TestEverySpellingOfLocalhostIsLocal`, `TestAdvertisedNameOfARemoteValidatorCannotLeadToThisHost`.
