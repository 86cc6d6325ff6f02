# A move to plan version 3 was refused beside a third INSERT

**Found by** an independent tester, a model.

**How it showed.** A script filtered a folder of changes twice into one table, and once into another. Its upgrade to version 3 was refused, with no option to go on.

**Cause.** At version 3 the two filters take retractions, and the third still takes upserts. Each form had an operator of its own, and the new one lacked the folder's rows.

**Fix.** For a folder that filters divide, one operator gives both forms, and steps with no state pick each out.

**Test.** `EarlierRowsTest.aFolderThatFiltersDivideIsKeptOnceForAllItsOutputs`.

**Cost.** None. Such a script keeps each key once, where it kept it twice.
