# What was nearly a URL became a folder

- **Found by** the tester of clients and connectors, a model, in landing 5. Release 0.3.0 has it too.
- **How it showed.** An output of `jdbc:postgresql://db/shop` finished with exit code 0, into a local folder called `jdbc:postgresql:`. So did the typo `kafka:/host:9092/topic`.
- **Cause.** Whatever had no well-formed scheme was a path.
- **Fix.** A relative path whose first name ends in a colon, or starts with a word and a colon, is ambiguous, so it is refused. With `./` before it, it is a path. Stored paths are absolute, and are not touched.
- **Test.** `JobTest.whatIsNearlyAUrlIsNotTakenForAFolder`, which failed first. The tester's script exits with 0.
- **What failed on the way.** The first message did not quote what it refused, so the script could not tell it from another failure. A tester of fixes, a model, then found that `s3:bucket/out` was still a folder, and that a path's options could be taken for a scheme.
- **Cost.** None.
