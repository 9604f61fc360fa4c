# An index accepted a page of another file

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** After a misdirected write, the node denied final transfers and counted no error.

**Cause.** A page's checksum covered only the chain id and the page number.

**Fix.** In index files of version 2 it also covers the file's header. Files of version 1 are still read, and keep the weakness until they are merged, pruned or removed.

**Test.** `TestPageOfAnotherFileIsDamage`.
