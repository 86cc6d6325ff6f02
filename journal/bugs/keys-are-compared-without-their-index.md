# Keys were compared otherwise than by their index

**Found by** the independent check of Kafka, PostgreSQL and the lake (`outside`), by a model.

**How it showed.** A deletion missed a `citext` key whose schema was off the search path, and took the wrong row under a domain of a domain. An index with its own collation, or `citext` 1.5, blocked the output.

**Cause.** Deletions used a bare `=`, and rows were named by their columns' types and collations, while the upsert went by the index.

**Fix.** `KeyIndex` reads the operator, the type and the collation from the unique index, and every comparison uses them. A `citext` is hashed as its lower case.

**Test.** `RandomSpellingsTest` has six more kinds of table, of which four failed.

**Cost.** One more query of the catalog for each load.
