# A repair deleted a row whose key had two spellings

- **Found by** a tester of the operator's tools, a model.
- **How it showed.** A `uuid` key was sent once in capitals. The fix dropped that record, and `repair --apply` deleted the row.
- **Cause.** Keys were compared as texts, and the table compares them by their column's type.
- **Fix.** `KeySpellings` marks the keys that agree but for case, accents, padding, a UUID's form or a number's. The upgrade leaves those alone if `Sink.mergesSpellings` says that a key column is not plain text.
- **Test.** `RepairsIT.whatOnlyTheTableKnowsOfAKeyIsNotGuessed`. It was written with the fix. The tester's script is what failed without it.
- **Cost.** One more entry for each key during a repair. Two texts that only a parser of dates or addresses takes for one key, and values that a key column rounds, are still taken for two.
