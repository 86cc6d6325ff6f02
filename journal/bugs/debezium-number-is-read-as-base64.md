# A number was read as Base64

Script: `field/debezium-number-is-read-as-base64.sh`.

**Found by** the independent check of use in the field, a model.

**How it showed.** Under `precise`, the JSON number 1250 became -2658700.

**Cause.** The mender for text turned the number into a string, which was then decoded.

**Fix.** `DebeziumMenders.decimal` marks a value whose spelling is known. A table with no `decimal.handling.mode` stops at text that may be Base64, and one with no `time.precision.mode` at a time that is a number, even with `ignore-parse-errors`.

**Test.** Cases in `formats.sql`, in `ScriptCasesTest`.

**What failed on the way.** Nothing.

**Cost.** Unless the mode is `double`, a decimal that is a JSON number takes the mender's slow path. That was not measured.
