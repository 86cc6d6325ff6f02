# A trigger's text was misread, in both directions

**Found.** A tester, which was a model, found both in the mends of PostgreSQL's keys.

- Under `NEW.id = coalesce(NEW.id, '') || '@shop'`, a deletion missed its row with no word. Release 0.7.0 did so too.
- Under a trigger that only logs its key, by `INSERT INTO audit SELECT NEW.id`, a deletion that found no row stopped the output. No release had that.

**Cause.** Any value that began with `coalesce(NEW.id,` passed for a default. And any field that came somewhere after `INTO` passed for its target.

**Fix.** The call must be the whole value, but for a plain cast, which our first mend forgot and a second tester found, and only the list of names that directly follows `INTO` is a target.

**Test.** Four more triggers in `TriggeredKeysTest` failed without the fix.

**Cost.** None. The reading is still by patterns, and only ever raises a doubt.
