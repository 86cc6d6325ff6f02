# Pseudonyms left real values in a kept test

- **Found by** the independent check of the on-call tools, a model, with `pseudonyms-leave-earlier-values-in-state.sh`, `pseudonyms-leave-table-rows.sh` and `pseudonyms-leave-dropped-csv-rows.sh`.
  The project's documents admitted part of it, which is `known/pseudonyms-leave-values.sh`.
- **How it showed.** `keep` said that the values were pseudonyms, and a real address was in a starting state, a table's row or a row of CSV.
- **Cause.** Values were learnt only from the bundle that was already cut down, and only from what production's listing shows as fields. The check for leaks looked only for those.
- **Fix.** `SensitiveValues` learns them from the whole fetched bundle, from tables, from lines as both versions decode them, from every column of CSV, and from all that either version sends and stores.
  Wherever the code is seen to store such a value, what the starting state has there counts as one too. Tables' rows are rewritten, approved files are checked, and `keep` lists the texts that it leaves in starting states.
- **What is left.** A value that is older than the bundle, in a place where no event of the test stores one, can't be recognised. It is in that list if it is a text.
- **Tests.** Three in `LeaksTest`. The first attempt took a CSV file's header for a row, and refused because the word `email` was left.
  A tester, a model, then found that a map's keys stayed if they were short or numbers (`pseudonyms-leave-map-keys.sh`). `PseudonymsTest` has those.
  It also found a number whose place only a dropped event showed (`pseudonyms-leave-an-older-number.sh`), and a line that could not be parsed (`pseudonyms-leave-a-bad-line.sh`). A fetched bundle of up to 20,000 events is now played
  to learn such places, long numbers are listed too, and such a line is refused. `OlderValuesTest` has both.
- **Cost.** Not measured. `keep --pseudonyms` reads the fetched bundle once more.
