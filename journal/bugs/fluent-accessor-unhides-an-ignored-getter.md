# A fluent accessor let an ignored field be published

This also covers `record-with-an-ignored-helper-is-refused`.

- **Found by** the tester of clients, a model, in landing 4, on trying [the last fix of beans](sound-beans-are-refused.md).
- **How it showed.** A private `passwordHash` with a fluent `passwordHash()` and an ignored `getPassword()` was published, as in 0.3.0, though Jackson hides it. And a record with `imageUrl` and an ignored `getImageURL()` was refused, which was a regression from that fix.
- **Cause.** `Property` had two ideas of a getter. One took any method without parameters, and the other left out every method with the field's name, even a record's accessor.
- **Fix.** There is one: a record's accessor, or a method in `get` or `is`. It shows the field only if Jackson would see it, so one that is not public does not.
- **Test.** `SoundBeansTest.aGetterThatJacksonDoesNotSeeLeavesTheFieldToTheIgnoredOne` and `aRecordsAccessorIsItsGetter`, which both failed first. Both scripts exit 0.
- **What failed on the way.** `ForeignFieldsTest` then failed, since its `Login` had a getter that was not public, which Jackson would not see. That getter is now public, and the assertions are the same.
  The next tester showed, with `getter-that-jackson-sees-is-not-counted`, that the fix refused `geteMail()`, which Jackson sees, and a type that is only read. Two more tests of `SoundBeansTest` failed first, and both types are taken again.
- **Cost.** A class whose only public getter of a field is ignored is refused as an output.
