# A kept test ran without production's zone and random values

- **Found by** the independent check of everyday pipelines, a model, with `kept-test-ignores-recorded-zone.sh` and `kept-test-fails-on-the-fix.sh`.
- **How it showed.** The pipeline's class had a field that held a `Set`. Its kept test passed on a bug of the default zone, or failed on the fix with another UUID each time.
- **Cause.** The test made a definition with `new`, which then had to be copied into a rewritten class. A field that held more than a simple value stopped that, in silence.
- **Fix.** A kept test names the class, and `Incident.replay(Class)` makes it afresh as a node does. A definition that only its plain constructor can have set up is treated in the same way, which mends tests that are already kept.
- **The same file.** `guards/kept-test-does-not-compile.sh` had a pipeline called `Incident`, which the test's import hid. The test now names such a class in full.
  `TestSourceTest`, added later, failed without that with `Class<Incident> cannot be converted`. The script once gave no verdict, "no libraries", because nothing had installed `reprise-junit` in the local Maven repository. Given that jar, it is right.
- **What failed on the way.** Any final field was taken to be as it was made, so a test lost what it had set in such a field's object. A tester, a model, found that with `test-loses-what-it-set-up.sh`. Such objects are now compared, and `IncidentTest.whatATestHasSetUpStays` has it.
- **Test.** `IncidentTest.aDefinitionWithAnyFieldsGetsProductionsZone`.
- **Cost.** One more method in the test kit.
