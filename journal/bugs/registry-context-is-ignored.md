# A reader asked for a schema in the registry's default context

**Found by** the independent check of Kafka, a model, as a lead, and then by the tester of SQL and connectors, a model.

**How it showed.** With the subject `:.staging:orders-value`, (7, 500) was read as (500, 7).

**Cause.** Each context counts its own ids, and the request named none.

**Fix.** The request names the subject's context. References that name none are sought, and registered, in that of their schema.

**Test.** `SchemaRegistryTest.idsAndReferencesAreThoseOfTheSubjectsContext`, which fails without the fix. Both it and the tester's script use a mock, and no real registry was run.

**Cost.** None. A subject with no context is asked for as before.
