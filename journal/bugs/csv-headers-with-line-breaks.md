# Valid CSV headers were refused with a wrong cause

- **Found by** an independent test with files as spreadsheets save them (a model).
- **Symptom.** `pay` and `genesis build` reported a missing header if its first column was `#` or a cell had a line break. A space after a closing quote dropped a column.
- **Cause.** The search parsed each physical line alone, with `#` as the comment character, and discarded the parse error.
- **Fix.** It parses a whole record from each line, and reports a header's own parse error. A line that starts with `#` is the header only if no other one precedes the first address.
- **Test.** `TestHeadersWithRowNumbersOrLineBreaksAreRead`.
