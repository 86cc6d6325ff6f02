# A chain takes every dropped line

## The problem

No record leads back to a line that a filter dropped, so a chain looked for lines that had its key's text. That missed a key which the code makes, such as a name in capitals. A replay of the fix then
counted two lines of four, and said nothing. Sampling which parts of a key the code had made only moved the miss.

## The choice

Only the code can say which key a line would have had. So a chain takes all the lines that sent its operator nothing, in the epochs that it has of that operator, up to 50,000 lines or 32 MiB. Beyond that
it records that it lacks some, and keeps 1,000 to show whether other code lets such lines through. Code that does, and other code that matches every event, gets "cannot verify".

The same holds where a fix gives a record another key, or sends one to a key outside the chain whose results could come back into it. That costs verdicts which used to be right by luck:
one test's dropped payment went to another branch, and nothing in the chain could show it. `--wide` answers both.

The first version refused `keep` too, and four tests of it failed. A kept test claims only what its own events give, so `keep` now goes on.
