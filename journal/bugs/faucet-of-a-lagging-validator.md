# The faucet of a lagging validator refused every request

**Found by** an independent test of the clients, with a validator 250 ms from its peers.

**Cause.** Such a validator refuses each new transfer once, so that its client tries another node. The faucet signed a new transfer for each request and never resent one.

**Fix.** It resends its transfer once after `overloaded`.

**Test.** `TestFaucetResendsATransferThatItsNodeRedirects`.
