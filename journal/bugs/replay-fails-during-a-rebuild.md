# A test failed once with a bare `NullPointerException`

- **Found by** a fixer, a model. Its log is lost.
- **How it showed.** `ChangedSpreadingTest.theSameResultsAreIdentical` said "this code can't replay in: java.lang.NullPointerException" in one run of three, and its next case waited for 120 s in `awaitLines`.
- **A wrong guess.** The cores were loaded, so it was taken for a race. The class then passed 24 runs of 24, with five JVMs on three cores.
- **The likely cause.** `Specialized` reads a template's class file anew for each pipeline. Deleting `LineLogic.class` during the test gave both symptoms, word for word and in that order. A second build in the same checkout deletes it too. That one was running then is inferred, not known.
- **Fix.** The error now names the class that has gone. CI builds a module before it tests those that use it, so it can't meet this.
