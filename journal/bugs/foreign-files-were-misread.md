# Other programs' files were misread

**Found by** an independent tester, a model.

**How it showed.** A Delta table gave its dead rows, and a tar archive was read as lines. Spark's legacy dates were shifted, Parquet text in Latin-1 got replacement characters, and an imported Iceberg file's inner lists ran together.

**Cause.** Nothing looked at `_delta_log`, at the tar's header, at Spark's notes in the footer, or at whether text decoded. Iceberg's library misreads lists of two levels.

**Fix.** The dates are converted. All the rest is refused by name, and so are legacy times before 1900, which depend on the writer's zone. A Delta table is refused at submit, so a running pipeline carries on.

**Test.** Two in `FolderSourceTest`, three in `ForeignFilesTest`, and `IcebergTableTest.anImportedFilesInnerListsStayApartOrItIsRefused`.

**Cost.** One more search of each Parquet text, which was not timed.
