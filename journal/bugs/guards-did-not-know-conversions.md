# Three guards did not know `Format.converted`

**Found by** the independent check of what a Java pipeline computes (`dataflow/`), a model.

**How it showed.** A conversion that changed its record changed the state and later branches. Protobuf's unknown fields were dropped, and a `uint32` became negative in Avro (`converted-*.sh`).

**Cause.** Each guard had its own list of formats, made of `instanceof`, and none was told of the new one.

**Fix.** `Sharing.runsCode` and the new `Innermost` switch over the sealed type with no default. The check of unsigned numbers is put around the innermost format, so the conversion still runs once. `Rule.CONVERSIONS` keeps old captures as they were. `pipeline.codec` was outside the checks of types too (`codec-publishes-an-ignored-field.sh`), and is now checked as an output and as an input.

**Test.** `ConvertedOutputTest`. Its eight cases of the bugs failed before the fix.

**What failed on the way.** Moving the check into Avro's encoder would have applied it by the log's rules alone, and so stopped pipelines that nobody had upgraded. For that reason a codec for Avro still does not check unsigned numbers.

**Cost.** A converted output of a changeable type is now witnessed like any other step. That was not measured.
