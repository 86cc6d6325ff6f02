# A line of JSON Lines could pose as a message, and JSON on several lines was not told so

Scripts: `guards/file-line-poses-as-a-message.sh` and `tests/pretty-json.sh`. The independent checks of guards and of tests, both models, found them.

**Cause.** A file's or a connector's lines went to the task as they were, and the task takes a line that starts with 0x1E or 0x1F for one that Reprise wrote. For the second, the parser sees only one line.

**Fix.** Such a line is put in a message before it is logged, so it is a bad record with its own text. It needs no rule, since a log has the lines as the task got them.
A source that stops at a line which ends in `{`, `[` or `,` says that each value needs a line of its own.

**Tests.** `aLineOfJsonCannotPoseAsAMessage` in `TextAndCsvTest` and `FramedFilesTest`, and `TextAndCsvTest.jsonOnSeveralLinesIsToldSo`. Before the fix, the first had
`[Sale[id=1, shop=a], Sale[id=2, shop=b]]`, and the last lacked those words. That of `FramedFilesTest` was written afterwards.

**Cost.** One more pass over all lines of JSON, eight bytes at a time. Not measured.
