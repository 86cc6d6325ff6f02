# A pipeline's own zone broke subclasses, and missed parts of messages

This also covers `message-format-keeps-the-nodes-zone` and `calendar-with-zone-and-locale-misses-the-clock`.

**Found by** a tester of the third landing's fixes, a model. [An earlier fix](own-zone-misses-date-formats.md) caused the first, and left the other two.

**How it showed.** In a pipeline that had set its zone, a subclass of `SimpleDateFormat` that overrides `getCalendar` threw as it was made. A time in a message's choice, or from `applyPattern`, had the node's zone. `GregorianCalendar.getInstance(zone, locale)` read the real clock.

**Cause.** The helpers called overridable methods straight after `super(…)`, before the subclass had its fields. A message was adjusted only as it was made, while the JDK makes a new one for each choice that it formats. The overload was not listed.

**Fix.** `JdkMethods` calls the JDK's own getters and setters of formats and calendars. `applyPattern` is adjusted too. With an own zone, `ChosenMessages` formats a message that has a choice again. The overload is listed.

**Test.** `OwnSettingsTest.formatsAndCalendarsGiveWhatTheyWouldInAJvmOfItsOwn` failed first, with `Cannot invoke "java.util.List.getFirst()" because "this.real" is null`. Without the redirects for messages, its lists differ. The overload was checked by its script alone.

**What failed on the way.** Nothing.

**What remains.** A choice keeps the node's zone if the message is formatted through a variable of a subclass, as the manual says.

**Cost.** With an own zone, a message with a choice is formatted twice, and the adjustments go through method handles. Not measured.

## Buffers and builders

A choice also kept the node's zone when it was formatted into a `StringBuffer` or through a `Format`, and a subclass of `Calendar.Builder` had its own setters called early. Those calls are now redirected, and the builder goes
through `JdkMethods`. A message in a buffer is replaced after the JDK has appended it, so that a null still throws the JDK's own words. It is then formatted three times, and a `FieldPosition` keeps the places of the first.

The same test has these cases. It failed first with `"this.real" is null`, and its lists differ without the new redirects. `RedirectsTest.everyClockSaysWhatWasRecorded` now has the four overloads of
`GregorianCalendar.getInstance`, and fails without the one that had no test.
