# A year of two digits was read as one of the first century

Script: `connectors/two-digit-year.sh`.

**Found by** the independent check of connectors, a model.

**How it showed.** `Fri, 01 Jan 27 10:00:00 +0000` became the year 27, and 31 April became 30 April.

**Cause.** The JDK's `RFC_1123_DATE_TIME` takes a year of any length, and rounds a day down.

**Fix.** Under `Rule.DECODING` both are bad records. The century can only be guessed. The JSON reader now takes the version of the rules, where it had only a
flag for 0.2.0.

**Test.** `WritersMeaningTest.aMailsDateHasFourDigitsOfYearAndADayThatExists` failed with `Expecting code to raise a throwable`.

**What failed on the way.** Nothing.

**Cost.** None is known.
