# A reconnecting client used up the signature budget

- **Found by** an independent tester of the API (a model).
- **Symptom.** One address sent wrong signatures, each request on a new connection. Up to half of another address's payments were refused as `overloaded`.
- **Cause.** The budget's shares were per connection, and a new connection had used nothing.
- **Fix.** The connections of an address also have a common share. It is twice that of one connection, so behind a proxy a single flooding connection still reaches its own limit first.
- **Test.** `TestReconnectingFloodLeavesBudgetForAnotherAddress`.
- **Cost.** One address can spend 8/9 of a burst instead of all of it, and several flooding connections behind a proxy affect its other clients.
