# A script's key was not found as it was typed

- **Found by** a tester of the operator's tools, a model, with `typed-key-of-a-script-is-not-found.sh`, after a lead in `incidents/`.
- **How it showed.** `state get`, `find --key` and `trace --key` gave a firm no for 10.5 in a `DECIMAL(8, 2)`, and for any `BYTES`.
- **Cause.** The stored key has the column's scale, and a digest in place of bytes or a long text. The plan says neither.
- **Fix.** `ScriptKeys` gives every form that a script could have stored, and the three commands look for all of them.
- **Test.** `ScriptKeysTest`, which also holds the digest to that of SQL's runtime. It can't be compiled without the fix.
- **Cost.** Up to 39 lookups for each decimal in a key. A third decimal is not varied, and `fetch --key` still needs the stored form.
