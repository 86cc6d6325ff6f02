# A spread window's numeric key kept its real value under pseudonyms

**Found by** a tester of the third landing's fixes, a model. Release 0.3.0 has it too.

**How it showed.** `keep --pseudonyms card` said that the values were pseudonyms, and the approved file had the real card number.

**Cause.** The operator that adds up hot keys has each as opaque bytes. Texts are searched for in all bytes, so they were refused, but numbers were not.

**Fix.** `keep` decodes those keys by the window's type, and refuses if one would have been replaced. That also covers texts too short for the search.

**Set aside.** Replacing the key can't be done rightly: the pipeline's own function says which keys are hot, and would not know the stand-in.

**Test.** `HotKeyPseudonymTest`. Before the fix: `Expecting code to raise a throwable`.

**Cost.** Such a test can't be kept with that field hidden.
