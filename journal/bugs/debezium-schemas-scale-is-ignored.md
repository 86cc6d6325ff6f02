# A message's schema was ignored

Script: `field/debezium-schemas-scale-is-ignored.sh`.

**Found by** the independent check of use in the field, a model.

**How it showed.** After a column was widened, 12.50 was read as 0.1250.

**Cause.** Only `payload` was read, with the declared scale.

**Fix.** Every message in Kafka Connect's wrapper goes to the mender, which follows the schema down to each decimal and time. The wrapper is recognised without `schema-include` too.

**Test.** Cases in `formats.sql`, in `ScriptCasesTest`.

**What failed on the way.** Nothing.

**Cost.** Every message with a schema takes the mender's slow path. That was not measured.
