# Pseudonyms left real values in keys, and paths stopped at lists

A model found these as the second landing's tester of the operator's tools.

| Script | How it showed | Cause | Fix | Test, and how it failed first |
|---|---|---|---|---|
| `pseudonyms-leave-keys-of-a-named-map` | A map from address to cents kept its addresses. | In JSON a map's keys look like fields' names, and only values were noted. | `MapFields` tells from both versions' types which fields are maps. A key that no class could have as a name counts too. | `LeaksTest`: the key stayed. |
| `pseudonyms-leave-the-key-of-an-older-timer`, `pseudonyms-leave-keys-of-a-table` | Other customers' addresses stayed as keys of timers and of a table's rows. | Only the contents of states were learnt by their place. | Once one key of an operator or a table is such a value, all are. Other keys are listed for review. | `LeaksTest`, for the table: "but found: approver@, first@". The timer has only its script. |
| `find-path-through-a-list-says-no` | `find --field items.sku=B7` said no. `--pseudonyms items.sku` shares the code. | A path never entered a list. | It does. | `PseudonymsTest`: no match |

**Wrong turns.** Taking every key that is no known field for data was dropped, since it would rename fields that only the fix or a lookup has.

A model that tested the fix found two faults in it. It read only the plan's schemas, which lack outputs (`pseudonyms-leave-keys-of-an-outputs-map`). And it replaced enums, dates and keys that the code asks for by name, so that `keep`
failed where 0.3.0 had not (`pseudonyms-refuse-a-map-with-fixed-keys`). `LeaksTest` has a test of each, and both failed first.

**What is left.** A map that no input, state or output declares keeps those of its keys that look like names, such as a plain user name.

**Cost.** None in production.
