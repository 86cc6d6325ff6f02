# A failed rehearsal was never repeated

- **Found by** a model that read the code, and listed it in the known issues.
- **How it showed.** Commands started slowly until a stamp was deleted by hand.
- **Cause.** The build counted as done.
- **Fix.** The next command repeats it in the background, and later ones once an hour.
- **Test.** `FailedRehearsalTest`. It was written with the fix.
- **Cost.** None while the rehearsal has succeeded.
