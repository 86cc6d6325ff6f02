# A repair borrowed an answer that a trial refuses

- **Found by** the independent check of everyday pipelines, a model, with `repair-borrows-what-try-refuses.sh`.
- **How it showed.** The service said A before the fix's new question, and B after it, while `repair --stop` was catching up. The repair took A, and `try` of the same epochs exited with 3.
- **Cause.** A repair runs in rounds, and looked for a later answer only in the epochs so far.
- **Fix.** An answer that was borrowed with no later one is held to the first that a later round has.
- **Test.** `BorrowedAnswersTest`.
- **Cost.** None known.
