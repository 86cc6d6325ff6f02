# Messages were treated as lines of a file

Scripts: `clients/text-message-loses-bytes.sh`, `clients/text-message-with-a-line-feed.sh` and `clients/csv-message-with-its-line-end.sh`. The independent check of the clients, a model, found them.

**How it showed.** A message of text lost a leading U+FEFF or a last carriage return. One of two lines could not be written to Kafka. A row of CSV with its own line end was a bad record.

**Cause.** Decoders and encoders did a file's framing, whatever the record came from or went to.

**Fix.** A decoder is told whether it has a line or a message. The framing takes off a file's first byte order mark, also for a format of the pipeline's own that has lines. A line feed is refused only
for a folder. A log's environment names those outputs, so a replay fails the same event.

**Design set aside.** Refusing the line feed as the file is written would block committed output, and would name no event.

**What is left.** A record with a line feed that is committed for Kafka and then redirected to a folder is written as it is. The test kit has no folders, and takes it.

**Tests.** `TextAndCsvTest`, and `FramedFilesTest.aFolderTakesNoTextWithALineFeed` for what must still be refused. Before the fix: `Expecting actual: ["a"]` for both characters, `a record has a line feed in it`,
and no record of the CSV messages.

**Cost.** Not measured.
