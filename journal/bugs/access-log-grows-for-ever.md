# The access log grows for ever

**Fixed.** The test is `GatekeeperTest`.

**Found** by a model that listed what the manual of 0.7.0 admits.

**Cause.** Each line is an object, and nothing deleted any.

**Fix.** After its first line of each day, a node deletes all but the last 400 days that have lines. It counts those days and not their age, since a clock that is years ahead would otherwise erase the whole log.

**Cost.** One listing a day on each node that logs. Whoever must keep the log for longer has to copy it.
