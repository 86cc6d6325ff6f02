# Avro fields in capitals gave rows of NULLs

- **Found by** the check against public bug reports, by a model.
- **How it showed.** An `avro-confluent` table, or one over Avro files, had only NULLs if its writer spelt the fields in capitals, as Oracle's connectors do.
- **Cause.** A table's record has chosen names, which have no other spellings, and a field that the writer lacks is NULL.
- **Fix.** `ForeignAvro` gives a column the field that differs from it only in case, unless one has its own spelling. Java's records were always read so. Earlier captures replay with their NULLs, by `Rule.AVRO_CASE`.
- **Test.** `TableSpellingsTest`.
