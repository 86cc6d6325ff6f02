# Operands were cut to another's type

**Found by** an independent tester, a model.

**How it showed.** `'0.75' = 0` was true, `LAG(country, 1, 'NONE')` gave `NO`, `TIMESTAMPADD` of 1,999 microseconds added 1,000, and the id `1234567890123456789.0` was rounded.

**Cause.** Calcite casts text to the number's type, gives `LAG` its column's type, and turns the microseconds into an interval of milliseconds. The reader of JSON went through a double.

**Fix.** In plan version 3, `WideOperands` casts the text to a decimal in each kind of comparison, and `LAG`'s column to a type that holds its default. The addition is no longer restated. The number is read as a decimal in every version.

**Test.** Cases at the end of `queries.sql` and `formats.sql`.

**Cost.** Text is parsed as a decimal, which was not timed. It keeps 18 places.
