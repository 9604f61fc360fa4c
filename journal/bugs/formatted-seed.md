# Formatting a key printed its seed

**Found by** an independent tester of the clients (a model), with `%s` on a `client.Key` value.

**Cause.** `String` had a pointer receiver. A `Format` method would not suffice either: `fmt` calls no method on an unexported field, and follows its pointer for an unsuitable verb.

**Fix.** `keys.PrivateKey` holds its bytes in a closure, which reflection cannot enter. That covers the node's key as well.

**Test.** `TestFormattingNeverPrintsTheSeed`. **Cost.** None.

A tester of the clients (a model) found the same in a `Wallet` of an `ed25519.PrivateKey`. It now keeps only the derived `Key` (`TestFormattedWalletOmitsTheSeed`).
