# A kept test approved totals that no run gives

Two independent checks found these, both models: that of operators, and the second one of chains.

**How it showed.** A fix made a session longer, and `keep` approved 145 where a real run gives 168. From the bundle of a whole task it approved 480 where a real run gives 4128, "as if deployed at epoch 1". With no store, it refused a fix to a filter and asked whether the jar was rebuilt.

**Cause.** The search held a test to the fetched event's outputs. A timer that the fix moves has none, so any total passed. With no fetched line, no value was held at all. What a chain lacks was told only after a success.

**Fix.** The line of a moved timer must be one that the key's new timers give in the whole bundle. If a test still lacks the real values, `keep` and the test's comment say so. A refusal names what the chain lacks.

**Test.** The three tests of `KeptLinesIT` fail without the fix.

**Cost.** `keep` holds the outputs of the timers that only the fix has. A test of a whole task, or of a moved timer whose total needs over 64 events, still has a total of its own events.
