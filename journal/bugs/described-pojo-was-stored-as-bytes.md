# A POJO with a `@TypeInfo` was stored as bytes

- **Found by** an independent check of the fix that uses a value's own serializer, a model. No release had it.
- **How it showed.** With a transient field, such a POJO hid the classes inside it. `upgrade` let one of them gain a field, and the job then crashed at each read. If the POJO was generic, its first record crashed.
- **Cause.** Any `@TypeInfo` counted as a serializer, though most only list a POJO's fields. Its factory was asked about the raw class, and so got no type arguments.
- **Fix.** A class that Flink would write as a POJO is stored by its fields, as in 0.7.0. A factory is given `Object` for each argument.
- **Test.** `DescribedPojoTest`.
- **Cost.** `upgrade` still can't see the classes inside what a real serializer wrote.
