# Wrong balances, dropped rows and octal numbers in a genesis

Two independent testers of the operator's tools (models) found that `genesis build` and other commands exited with 0 in these cases.

| input | result | cause | fix |
| --- | --- | --- | --- |
| `ADDRESS,6,000` under a header with a third column | balance 6 | `000` became the third field | An error, since the row is ambiguous. Counting the fields exactly, the first attempt, caught only the form with a trailing comma, and the second missed `1,000.00`, as a third tester showed. |
| `"` as a ditto mark in two rows | rows dropped | one quoted field of several lines | Such a field may not contain an address. |
| CR line endings, or no line feed after the header | rows dropped | they became columns of the header | The header may not contain an address. |
| `--weight 010`, `--threshold 050` | 8, 40 | pflag reads a leading zero as octal | Every integer flag of every command is decimal. |

**Tests.** `TestEveryAccountRowIsUsedOrNamedInAnError`, `TestIntegerFlagsAreDecimal`.

**Cost.** A list with commas, a balance below 1,000 and three digits in the next column is refused even if it is right.
