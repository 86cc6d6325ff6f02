# An upgrade missed the classes in what a value's own serializer wrote

**Found** by reading the code.

**How it showed.** A class inside such a value could lose a field or an enum's constant, or a serializer of its own class could change, and `upgrade` passed it.

**Cause.** The check looked for the names of changed classes in the state, and those bytes need not have any.

**Fix.** Such bytes stand for every changed class of the jar but its functions. A class with a `serialize` method counts by its code.

**Tests.** Two cases of `NamedClassesTest`.

**Cost.** A job with such state is asked for `--keep-state` when an unrelated class gains a field.
