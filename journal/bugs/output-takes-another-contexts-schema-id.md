# An output took the schema id of another context

**Found by** a tester of SQL and connectors, a model.

**How it showed.** After a run in the context `staging`, production wrote with staging's id, and (7, 500) was read as (500, 7).

**Cause.** A lookup of a subject that names no context goes on to the others, and its reply was trusted. A reader named no subject, so it stayed in the default context.

**Fix.** An output ignores what it finds in another context, unless the registry's URL chooses one. A reader names its subject, as Confluent's do.

**Test.** `SchemaRegistryTest.anOutputTakesNoIdFromAnotherContext`, and that class's pages, which now need the subject. They were written with the fix. The tester's script is what failed without it. All use mocks, and no real registry was run.

**What failed on the way.** Nothing.

**Cost.** None in speed. A Java input's subject is `INPUT-value` unless it gives one, so if only another context has a subject of that name, the input must give its own.
