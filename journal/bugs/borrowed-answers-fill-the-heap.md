# Borrowed answers filled the heap

- **Found by** a model that read the code, and listed it in the known issues.
- **How it showed.** `try` ran out of memory if its code asked other questions than production's.
- **Cause.** Each epoch's answers were read into maps, and every question's hash stayed.
- **Fix.** `AnswerIndex` keeps them in the engine's state, which spills.
- **Test.** `BorrowingHeapTest`, which has 80 MB of answers and a heap of 64 MB. It was not run without the fix.
- **Cost.** Not timed. An answer that was borrowed with no later one to confirm it still stays on the heap, one for each question.
