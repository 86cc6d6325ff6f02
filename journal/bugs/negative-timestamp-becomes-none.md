# A message's time before 1970 became -1

- **Found by** the tester of clients and connectors, a model, in landing 5. Release 0.3.0 has it too.
- **How it showed.** A user's source gave messages from 1969, and `Format.messages` got `NO_TIMESTAMP` for each.
- **Cause.** `MessageLines` wrote nothing for any negative number.
- **Fix.** It writes and reads the sign of a timestamp. Old logs have the lines as they were, so they replay as they did. The packer keeps such a line verbatim.
- **Test.** `MessageLinesTest.aTimeBefore1970ComesBackToo`, which failed first. The tester's script exits with 0.
- **What failed on the way.** A refusal was weighed and dropped, since it would stop running pipelines that never look at the time.
- **Cost.** Such messages take more room in a log. The last millisecond of 1969 is still `NO_TIMESTAMP`.
