# Pseudonyms left the keys of some maps, or failed on a jar

Scripts: `pseudonyms-leave-decimal-keys.sh`, `pseudonyms-leave-keys-of-a-lookups-map.sh` and `pseudonyms-fail-on-a-multi-release-jar.sh`.

**Found by** a tester of the operator's tools, a model. The first two are holes in [the mend of maps' keys](pseudonyms-leave-keys-of-a-named-map.md), which caused the third.

| How it showed | Cause | Fix | `MapKeysTest` failed with |
|---|---|---|---|
| Card numbers that were a map's `BigDecimal` keys stayed. | Only five kinds of key counted as data. | All numbers, characters and bytes do. A stand-in for a number that fits a byte or a short fits one too, while any is free. | `not to contain: "4111111111111111"`, and so for five more kinds |
| Names that were the keys of a map in a lookup's answer stayed. | Only operators' types were searched for maps. | Lookups' questions and answers are too. | `not to contain: "ALICE SMITH"` |
| `keep` exited with 2 if the jar had a class for a later JDK. | Every class was parsed for the keys that it spells. | One that can't be read spells none. | `Unsupported class file version: 143` |

**What failed on the way.** The test's first question was made up by the code, so that no replay could ask its pseudonym. It now comes from the input, and that row was not seen to fail.

**Cost.** A stand-in shows whether its number was under 128 or 32,768, beside its length.

**A relative.** That first question showed that `keep` blamed the bundle, with `a step that numbers other events than it has`, if production's code threw on the pseudonyms. It copied the unfinished step.
It now says what was thrown, and `aQuestionThatTheCodeNoLongerAsksIsNamed` has it.
