# State was shown as something that it was not

- **Found by** the independent checks of everyday pipelines and of timers, both models, with `state-shows-minus-zero-as-zero.sh`, `kept-test-fails-on-half-a-surrogate.sh` and `state-shows-what-has-expired.sh`.
- **How it showed.** `state` and `trace` showed `0.0` for `-0.0`, `?` for half of a surrogate pair, and a token that had expired an hour before. A kept test with such a half failed on its own fix.
- **Cause.** States passed through a JSON tree that holds fractions as `BigDecimal`, and prints a lone surrogate as it is. Expiry is lazy, and `state` showed the stored bytes.
- **Fix.** `Trees` keeps a number's text, and escapes a lone surrogate. Approved files keep the spelling of numbers that they had. `state` applies the lifetime at the snapshot's watermark, with the code that an upgrade uses.
- **Tests.** Two in `AwkwardValuesTest`.
- **Cost.** Not measured.
