# A trial wrote text that a folder refuses

**Found by** the third landing's tester of the operator's tools, a model, from a lead of the second.

**How it showed.** A fix wrote a record of text with a line feed to a folder. A real run fails that event, but `repair` exited with 0 and added the line. It took either a fix that changed the output from JSON to text, or a capture of 0.3.0.

**Cause.** [An earlier fix](text-message-loses-bytes.md) let Kafka take such text, and had a log name the outputs that can't. It named only those that production wrote as text, and logs of 0.3.0 name none.

**Fix.** A log names every output that is a folder. A trial takes them from the submission, so old logs need not.

**Test.** `LineFeedTest`. Before the fix, the trial reported a changed line and no failure. The capture of 0.3.0 is tried only by the script, with `OLD=1`.

**Cost.** A few bytes in each log's header.
