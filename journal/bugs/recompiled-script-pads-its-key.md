# A recompiled script gave a CHAR key a second row

**Found by** a model, as a lead from reading the code.

**How it showed.** A query that only appends wrote `a` under 0.5.0, and `a  ` after an upgrade.

**Cause.** The fix that fits text to its column padded keys too. No release had that.

**Fix.** A primary key is neither cut nor padded. That also keeps `a` and `a ` apart, and lets updating queries with such keys upgrade without `--keep-state`.

**Test.** `MessagesTest.aKeyIsNotPadded`.

**What failed on the way.** Refusing the upgrade would also have refused keys that always fill their column, such as countries' codes.

**Cost.** Flink pads such a key, so its bytes differ from Flink's. The manual says so.
