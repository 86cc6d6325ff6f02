# Other programs' names, wrappers, units and annotations

## Problem

Four kinds of ordinary input gave wrong values with no error. A field spelt `FIRST_NAME` was null. Kafka Connect's wrapper was a record of
nulls. Avro's microseconds passed as milliseconds, which put windows in the year 58970. A field with Jackson's `@JsonIgnore` was published.
Each is a case of the reader ignoring something that the data or the class said.

## Choices

| Fault | Chosen | Set aside, and why |
|---|---|---|
| Spelling | Read it, in JSON and Avro, if the object lacks the field's own name | Refusing would stop input that CSV reads. Matching without regard to the exact name would break lines that have both `e` and `E`. |
| Wrappers | Refuse an object with none of the record's fields, if one of them lies deeper in it | Unwrapping is a guess: Debezium has `before` and `after`. Refusing every such object would break a record that picks one rare field from mixed events. |
| Units | Stop, unless the field is an `Instant` or its name ends in the unit | Converting would silently break a program that already divides by 1,000. A dead letter would drain every record of a good input. |
| Annotations | Refuse new code at `submit`, at `upgrade` and in the test kit | Obeying them means following several libraries' rules, and the annotation may be meant for the program's REST API alone. Refusing in `define` would keep old captures from replaying. |

The search for a field's own name reads the object a second time, but only when another spelling has turned up. Other unknown names are ruled
out by a 10-bit hash. Annotations are read from class files, since reflection drops those whose library is not in the jar.

A wrapper that shares a field's name with the record, as CloudEvents' `id` may, is not noticed if every other field is nullable.

## Old captures

A log's header says by which rules its task ran. One from 0.2.0 is read with exact names, no check for wrappers, and units as they were
written, so it replays as it was recorded.
