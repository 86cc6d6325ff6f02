# Confinement stopped more than it had to

**Found** by testers of earlier releases, which were models.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A replay stopped at `File::delete`, which was never called. | A method reference was judged as it was made. | It becomes a bridge with a call, which is judged as any other. A serializable one is still judged as it is made. | `ConfinedCallsTest` |
| One operator's side effect ended a whole `audit`. | Any refusal ended the process, since the code may catch it. | A refusal on a task's own thread is that task's verdict, whatever the code then does. Tasks that fail after it are replayed on fresh classes. | `SideEffectsIT.anAuditGoesOnToTheOtherTasks` |
| `upgrade` asked for `--keep-state` if a hosted function read a Java-serialized value. | `ObjectInputStream` counted as I/O in samples. | It no longer does. Opening a file or a socket is what is checked. | `ConfinedCallsTest` |

`CompartmentTest` expected a refusal for a reference that it only made, and now calls it.

**Cost.** A task with a side effect is run up to its call three times in an audit.
