# "Not sent" was paid by the next command

**Found by** an independent tester of the clients (a model). With a key directory of mode 0300, `transfer` said twice that the payment was not sent. The third command paid 15,000 instead of 5,000.

**Cause.** The directory sync fails after the rename, so the signed transfer was in the nonce file, from which the next command resent it.

**Fix.** The command syncs the directory once before the write. If the write still fails, it reads the file back, and says "not sent" only if the
transfer is absent. Otherwise the result is `unknown`, with the id and the nonce. A rollback would not do: it can fail in the same way.

**Test.** `TestPaymentThatWasNotSentIsNeverPaid`. **Cost.** One more directory sync per write.
