# Kotlin's defaults of zero were missing

**Found by** a tester of clients, which is a model, with `kotlin-zero-default-is-missing.sh`. The last row was found while fixing it. Release 0.3.0 had no defaults at all.

| A record that lacked this was bad | Cause | Fix |
|---|---|---|
| `var retries: Int = 0` | Kotlin compiles no code for a zero, and the tests' imitations of its classes had some. | A primitive of a Kotlin class that no constructor sets has zero for its default. |
| Any default of a class whose constructor makes another of that class | The call was taken for `this(...)`. | Calls are counted against `new`. |
| `class A(name: String? = null) { val name = name ?: "anon" }` | A default of null was taken for the field's. | It is so only if the parameter is stored as it is. |
| Any default of a `@Serializable` class | Its extra constructor hid which is the primary one. | That one is passed over. |

**Tests.** Four in `KotlinDefaultsTest`, which failed first. Each row was also run on a node with classes from Kotlin 2.2.21.

**Not tried.** A `@JvmRecord` has no defaults, like any record. A superclass's property that gets a parameter of another name still can't be supplied. Both give a bad record that names the field.

**Cost.** The `init` blocks of such classes now run for those records. Time was not measured.
