# A lookup dropped a row that its table had matched

**Found by** the independent check of scripts, by a model.

**How it showed.** With a collation that ignores case, `citext` or a `uuid` in capitals, a left join gave NULL.

**Cause.** The whole condition was tested again in Java, on the answer.

**Fix.** An equality on a text that the table was asked for is tested on the question instead. That still drops a value which was cut to fit its column.

**Test.** `TableLookupTest`.

**Cost.** None.
