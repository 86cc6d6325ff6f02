# Hosted rows lacked their names, and equal keys had separate state

- **Found by** the independent check `hosted` of release 0.7.0, a model.
- **How it showed.** A named `Row` printed otherwise after `keyBy`, and could not be read by position. Keys that differ only in a field which `equals` ignores had two counts.
- **Cause.** Rows were copied by their fields. Keys go by their bytes, as on RocksDB but not on the heap.
- **Fix.** `RowNames` gives each copied or loaded row its type's positions. `KeyEquality` compares two made-up keys that differ in one field, and refuses the wiring unless the job says `keyingByAllFields`.
- **Test.** `RecordsAsOnFlinkTest`.
- **Cost.** A value with rows is copied once more when it is loaded. The probe has samples only for fields of scalars, enums and collections. A `GenericRecord`'s strings still stay `String`.
