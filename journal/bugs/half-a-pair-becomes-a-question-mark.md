# Half a surrogate pair was written as a question mark

- **Found by** the review of the manual's caveats, by a model.
- **How it showed.** Text, CSV, Protobuf and Parquet had `?` for it, and nothing said so.
- **Cause.** The JDK's and the libraries' encoders replace what UTF-8 can't hold.
- **Fix.** The event fails, as it already did for a message's key and a PostgreSQL column. `Rule.WHOLE_CHARACTERS` keeps old captures as they were, and Parquet has a limit that plans get only at level 6.
- **Test.** `WholeCharactersTest`, and a test in `TextAndCsvTest` that used to expect the question mark.
- **Cost.** A pipeline that publishes such halves stops once the level is raised. Each text is scanned once more, which was not timed. SQL's functions that turn text into bytes still give `?`, as Flink's do.
