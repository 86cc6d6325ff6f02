# A damaged Avro marker spoilt the next block, and an output's schema had an invalid default

Scripts: `clients/avro-damaged-marker-spoils-the-next-block.sh` and `clients/avro-output-has-an-invalid-default.sh`. The independent check of the clients, a model, found them.

**Causes.** Blocks were found only by their markers. A nullable sealed type is a union that ends in null, and had null as its default.

**Fixes.** If the stated lengths lead exactly to the next sound marker, they divide the bytes before it. The published schema leaves that default out. A registry's subject keeps the earlier form if it has
it already, or refuses the new one.

**Design set aside.** Putting null first changes the bytes of every such value.

**Tests.** `AvroFilesTest`. Before the fixes: `Expecting actual: [0L, 4L]`, without the sound block 3, and a schema with `"null"],"default"`. The two ways back to a registry's earlier form have no test.

**Cost.** In files, a reader's schema that adds such a field has no default for it.
