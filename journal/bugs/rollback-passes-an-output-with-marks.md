# A rollback passed an output with marks

The independent check of what the documents admit found this, a model.

**How it showed.** After a volume was rolled back, a deleted file was skipped, and a count of 200 came out as 100.

**Cause.** Only a plain folder was told of a commit that had no output.

**Fix.** With no plain folder, each output that keeps marks gets one for a commit that read on in followed files.

**Test.** `FamilyPlacesTest.aTableShowsThatARollbackLostAFileWhichGaveNoOutput`. It fails without the fix.

**Cost.** Each such epoch writes a mark, which in Iceberg is a commit of a property. A place that is away gets none, and holds nothing up.
