# A validator that streamed alone had three times the latency

**Found by** counting the clients' timeouts by node in a full-size run of `burst-random-entry`. Four punctual validators with cores of their own let most transfers time out.

**Cause.** They [streamed](../decisions/payload-parts.md), and the validators on shared cores did not. So each batch went to one of a later round's four disseminators, of which only the leader used it.

**Fix.** After four early forwards in a row that brought no part, a validator forwards to the leader as usual. It tries again after 4 rounds, doubling to 64.

**Test.** `TestValidatorThatStreamsAloneHasTheUsualLatency`. Three quarters of the entries were final after 12 blocks, and now after 4, as at other validators.

**Cost.** The entries of each further attempt, under a tenth, still wait up to four more blocks.
