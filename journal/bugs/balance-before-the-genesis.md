# A successor proved the exported balance for earlier times

- **Found by** an independent test of field use, on real processes.
- **Symptom.** `statement --since`, `account --at` and `verify` gave 51,000 for a time at which the old chain had 1,000, and omitted the payment in between.
- **Cause.** The genesis state counted as the state at every time before block 1.
- **Fix.** On a chain with a predecessor, the search for a time and both verifiers refuse one before the end of the second `created_at`. That also covers `history --since`. Without `created_at`, they refuse every time before block 1.
- **Tests.** `TestTimeBeforeTheGenesisOfASuccessorIsRefused`, and "a position or a time of an exported chain is refused on its successor" in TypeScript.
- **Cost.** A file of an earlier release that states such a balance no longer verifies.
