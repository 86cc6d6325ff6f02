# A schema that refers to two versions of another stopped its input

Script: `clients/registry-reference-at-two-versions.sh`. The independent check of the clients, a model, found it.

**Cause.** References were remembered by subject and version, so both were parsed. A schema that could not be parsed failed the source, and not a record.

**Fix.** The first reference of each name counts, depth first, as the check read it in Confluent's source. A version that is not found is asked for again among the deleted. A schema that is
not valid makes its messages bad records. A reference that the registry lacks still fails the source, since the registry may lag.

**Tests.** `SchemaRegistryTest`. Before the fix: `SchemaParseException: Can't redefine: Address`. Only a mock of the registry was tried.

**Cost.** None.
