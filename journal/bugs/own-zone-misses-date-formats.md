# Some date formats missed a pipeline's own zone

**Found by** the tester of clients in the third landing, a model. [An earlier fix](neighbour-sets-the-zone.md) caused it.

**How it showed.** After a pipeline had set its zone, `DateFormat.getInstance()` and the factories that take a locale still gave the node's time.

**Cause.** A pipeline's own defaults reach only the calls that are redirected, and the list lacked these.

**Fix.** `DefaultReaders` now has every factory and constructor of `DateFormat` and `SimpleDateFormat`, the dates of a `MessageFormat`, the weeks of a `GregorianCalendar`, subclasses of those, and the remaining
readers of the locale in `java.text`, `Currency`, `Locale` and `TimeZone`. `GregorianCalendar.getInstance` also gets the recorded clock, except in logs of earlier releases, which did not count that read.

**Test.** `OwnSettingsTest.formatsAndCalendarsGiveWhatTheyWouldInAJvmOfItsOwn` compares 31 calls with a JVM that really has those defaults. It failed first, as the lists differed.

**What failed on the way.** Nothing.

**What remains.** It is still a list. The manual names the readers inside the JDK that no redirect reaches.

**Cost.** Names for display are looked up twice, so that a null still throws the JDK's own message. Not measured.
