# Pseudonyms left values that were escaped twice or padded

**Found by** a tester of the operator's tools, a model.

**How it showed.** A kept test still had an address in a URL within a URL, a phone number after a zero, and one within a map's key.

**Cause.** Only one layer of a URL's escapes was undone, a number had to be a whole run of digits, and keys were replaced only whole.

**Fix.** Four layers are undone, and a number of seven digits or more is sought within runs of digits and within keys.

**Test.** `PseudonymsTest.aValueIsFoundInNestedUrlsAmongDigitsAndWithinKeys`. It was written with the fix. The tester's script is what failed without it.

**What failed on the way.** Nothing.

**Cost.** A longer number in a text that holds a noted one by chance changes too.
