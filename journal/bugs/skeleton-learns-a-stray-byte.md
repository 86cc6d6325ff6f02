# A skeleton learned a stray byte as the end of its line

**How it showed.** A model that tested damaged messages saw `{…,"i":-1}86673}` become a dead letter in one run and a record in another. The audit diverged, as it did on 0.4.0.

**Cause.** The learner checked that one byte followed a sampled value, and took that byte for the line feed. But a message that is not plain text is sampled with no line feed, and so is a file's last line.
A few messages ended in a zero byte, which in a template stands for any digit. So the skeleton learned that a line may end in a brace and a digit.

**Fix.** A sample must end in a line feed. The general parser checks all the rest of it.

**Why the tests missed it.** They damaged lines only after the skeleton had been learned, and never twice alike. `SkeletonTest` now has recurring strays in the sample, in messages and in files, and holds each record to the general parser.
