# With ignore-parse-errors, another form of values lost a column

**Found by** a model, by saving sample files again in other forms.

**How it showed.** Semicolons, `31.01.2027`, a `T` in a timestamp, `1,200` and `1.0` all gave NULLs, with no word.

**Cause.** A value that was sound, but not in the declared form, counted as damage.

**Fix.** What has one meaning is read. `OtherForms` and `CsvMender` stop at the rest, and say what to declare.

**Test.** Six cases in `formats.sql`, which failed before the fix. The comparison with Flink now leaves out those spellings, since Flink gives NULL for them.

**What failed on the way.** Stopping only while a column has had no good value would depend on where a task started, and so would not replay.

**Cost.** One stray value in another form now stops a pipeline that ignores errors. So does a timestamp that is cut off just after its date. A title or a header is still a row of NULLs.
