# The TypeScript verifier accepted the expiry of an applied transfer

**Found by** an independent test of the clients, on a chain that was upgraded from rules version 1.

**Symptom.** Anybody could build an expiry file for an applied transfer with a nonce from public responses. `verifyProofFile` reported `expired` at 66%, which permits paying again. `bulrush verify` refused it.

**Cause.** Such a transfer has the expiry 0. The first seal covers that key and lists no transfer with a nonce. The Go verifier had a rule for it, which the documented format omitted, and the TypeScript verifier followed that document. The shared vectors had only valid proofs, and mutations of those break a hash or a signature before they reach such a rule.

**Fix.** The rule is in the verifier and in the format. A comparison of both verifiers, rule by rule, gave these further differences:

| rule that TypeScript lacked | effect |
| --- | --- |
| `expires_at` is not 0 without a nonce | It accepted the expiry of a transfer that cannot exist. |
| The epoch flag of a commit needs an epoch above 0 | A second encoding, with a quorum's signatures |
| A step has a valid set, with no fewer indexes | Repeated keys or any weight, with a quorum's signatures |
| A statement has the commit after its opening | It accepted a file that `bulrush verify` refuses. |
| The treasury's transfers are signed by the key whose seed is its address | It refused the valid expiry of a spend. |
| A claim's `quorum` has 64 bits | It refused a summit proof beside a claim of 2^53 or more. |
| Limits on commits, entries, paths, validators and account proofs | Time and memory |
| A history has exactly the counted entries, and the certified time never falls | None without retired keys or within the clock's tolerance |

**Test.** `testdata/rules.json` has files with valid signatures that each break one rule. `TestRuleVectorsAreAcceptedAndRefused` and "the same proof files are accepted and refused" check them. TypeScript had 9 of the first 13 verdicts wrong. The last three rows have no vector.

The first version of the check of a step refused a vacant index, whose key the format did not state. The devnet test of the package showed that, and a vector now does.
