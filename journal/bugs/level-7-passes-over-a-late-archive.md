# At level 7 an archive with an old time was passed over

- **Found by** an independent check of an earlier fix, a model. No release had it.
- **How it showed.** An unread archive that came during a stop was neither read nor named, if it was older than the last committed line.
- **Cause.** Below level 8 each attempt begins its accounts again, and took the latest commit's time for the input's beginning.
- **Fix.** `LogArchives.begin` goes by the time that the first attempt noted.
- **Test.** `RotatedLogTest.anArchiveThatIsOlderThanTheLastLineIsOwedAtLevel7` failed before.
- **Cost.** None. An archive that is older than the input itself is still passed over at level 7.
