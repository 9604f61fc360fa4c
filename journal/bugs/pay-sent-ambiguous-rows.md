# `pay` sent other text than its user meant

- **Found by** an independent test with files as spreadsheets save them (a model).
- **Symptom.** References such as `4.00282E+15` and `#N/A` were paid as written, and so was the escaped `'=1+1` from a results file. An unquoted `2500,50` was paid as 2,500 with the reference `50`. A results file passed as input paid its applied rows again.
- **Cause.** A reference was checked only for its encoding and size.
- **Fix.** Each of these rows is *ambiguous*, and nothing is sent until the file is corrected or `--as-written` confirms it. Payments that have begun are finished as they are, so earlier journals still complete.
  One or two digits after the amount count as decimals in any column, unless they are quoted, or all cells of that column are numbers that count the rows or include a longer one.
- **Not detectable.** A spreadsheet also drops leading zeros, and replaces the digits after the fifteenth with zeros.
- **Tests.** `TestAmbiguousRowsAreReported`, `TestDecimalsInAnIgnoredColumnAreReported`, `TestPayRefusesAmbiguousRowsUnlessTheyHaveBegun` and `FuzzUnescapeCell`.
