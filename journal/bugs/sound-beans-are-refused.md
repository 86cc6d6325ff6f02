# Sound Jackson types are refused

- **Found by** a tester of fixes, a model, in landing 3. It was a regression from [the search for ignored getters](ignored-getter-is-published.md).
- **How it showed.** `submit` refused three types of which Jackson writes every field, and which 0.3.0 took: a record with `isGetterVisibility = NONE` and a component `isbn`; a class with `getImageUrl()` and an ignored `getImageURL()`; and a class whose fields are all visible, with an ignored `getKey()` that returns one.
- **Cause.** Three guesses were wider than Jackson's rules. Any name in "is" was an is-getter, any spelling of a getter was the field's, and `fieldVisibility` did not count as showing a field.
- **Fix.** A record's accessor is a plain getter. Beside a usual getter, another method is the field's only if Jackson would give it the same name. `Property` asks `AutoDetection` whether the field itself is found.
- **Test.** `SoundBeansTest`, whose three tests failed first. It also holds that `getSSN()` beside `getSsn()` still hides the field, which dropping all loose matches would have missed.
- **Cost.** None.
- **What failed on the way.** The first fix took a fluent `apiKey()` for a usual getter, and so published a field that an ignored `getAPIKey()` hides. The next tester found that, and `aFluentAccessorShowsNothing` failed first. A later tester found [two gaps](fluent-accessor-unhides-an-ignored-getter.md) in that.
