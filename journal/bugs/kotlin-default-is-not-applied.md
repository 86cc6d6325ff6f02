# Two kinds of default were not applied

Scripts: `default-is-lost-after-a-conditional-super.sh`. Kotlin's had none.

**Found by** a tester of clients, and for Kotlin by a fixer, as a limit of [the first fix](class-defaults-become-null.md). Both are models.

| How it showed | Cause | Fix | The test failed with |
|---|---|---|---|
| `class Sale(val cents: Long, val currency: String = "EUR")` got null or a bad record. | Only a constructor without parameters was asked, which Kotlin makes only if all have defaults. Even then a default that follows from another parameter ignored the input. | `KotlinConstructor` calls the primary constructor's twin with the input's fields, and masks for those that it lacks. | `KotlinDefaultsTest`: `field tax: it is missing` |
| `String currency = "EUR"` was lost after `super(id == null ? "unknown" : id)`. | Any branch after a use of a parameter was taken to skip the initializer. | Only branches after the call of `super` count. | `InitializersTest`: `'currency':null` |

The test imitates Kotlin's class files, to keep its compiler out of the build. Classes from Kotlin 2.1.0 itself were run once on a node, with a superclass's default, a value class and a random id.

**What failed on the way.** Reading constants from the class file was set aside, since `tax = cents / 5` would have been a bad record.

**Limits.** A parameter that is no property and has no default can't be supplied, so a record that needs another's default is bad.

**Cost.** A Kotlin class's `init` blocks now run for a record that lacks a field whose default is not null. Time was not measured.
