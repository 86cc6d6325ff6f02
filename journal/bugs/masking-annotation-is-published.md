# Some of Jackson's annotations were neither obeyed nor refused

Scripts: `masking-annotation-is-published.sh` and `jackson-annotations-pass-unobeyed.sh`.

**Found by** a tester of clients, a model.

**How it showed.** A field that the project's own annotation hid was published. An input could set a field marked `@JsonIgnore`. `@JsonNaming`, `@JsonUnwrapped`
and `@JsonTypeName` gave other lines than Jackson's, with no word.

**Cause.** The check went by each annotation's own name, looked for hiding only in outputs, and passed over names that are given on a class.

**Fix.** `ForeignAnnotations` opens bundles, at any depth, and refuses each of these in new code where it would make a difference. It also refuses
`@JsonAnyGetter`, `@JsonSubTypes` and `@JsonTypeInfo` on outputs. Obeying them would change the schemas of running pipelines.

**Test.** Three tests in `ForeignFieldsTest`, from `anAnnotationCountsAsThoseThatItBundles` on. Each failed with `Expecting code to raise a throwable`.

**What failed on the way.** With inputs checked first, a class that is both read and published got the milder message, and an existing test failed. Outputs are
now checked first.

**Cost.** Code with such an annotation needs a change at its next upgrade.
