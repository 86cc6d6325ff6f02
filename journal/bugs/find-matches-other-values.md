# `find` printed lines that did not match, or printed one twice

- **Found by** the independent check of the operator's tools, a model, with `find-matches-other-values.sh` and `find-doubles-a-gaps-line.sh`.
- **How it showed.** `--field version=1.10` gave the line whose string is `"1.1"`. Of `--field tags=a --field tags=b` the first was dropped. With two outputs in one folder, a swept gap's line came twice.
- **Cause.** The fix that matched numbers by value read every string as a number, which was meant for cells of CSV. The fields were a map. A gap's folder was listed once for each output, and each file counted for each.
- **Fix.** `CsvTrees.Cell` marks the only text that may be a number. The fields are a list. A gap's file counts once, and only for outputs that its operator writes to.
  Where those are several, the file's name can't say which, so the line goes by its file and number, and its output is given as "even or odd".
- **Tests, and their failures before the fix.**
  - `UnsearchedTest.aTextInJsonIsNoNumberButACellOfCsvMayBe`: "Expecting value to be false but was true".
  - `UnsearchedTest.aSweptGapsLineIsFoundOnceThoughOutputsShareItsFolder`: "the following elements were unexpected: [bank-e0000000001-a1-ledger-t0-p000000.jsonl:1 ...".
  - `ConsoleIT.aFieldMayBeGivenTwice`: "Expecting empty but was: estimate.1.a1.e1.r0.4 ...".
- **Limit.** A cell of CSV has no type, so there `1.10` still finds `1.1`. In quotes it does not.
- **Cost.** Not measured.
