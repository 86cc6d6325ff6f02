# A search gave a firm no for what was there

- **Found by** the independent checks of the on-call tools and of everyday pipelines, both models, with `find-misses-rows-with-a-line-feed.sh`, `find-misses-equal-numbers.sh`, `find-misses-line-with-byte-order-mark.sh` and `find-field-in-text-says-no.sh`.
- **How it showed.** `find` exited with 1 for a published row with a line feed, for `euros=10` where the line had `10.0`, for a file's first line after a byte order mark, and for a field of plain text.
- **Cause.** It looked for text in Base64, compared and sieved numbers by their spelling, and took any line that it could not parse for one without the field.
- **Fix.** Parts in Base64 pass the sieve and are decoded. Numbers match by value, and are sieved by the digits that every usual spelling has together. The mark is dropped.
  Plain text, and a line of JSON input that has the value's text and can't be parsed, count as not searched.
- **Tests.** Three in `AwkwardValuesTest`. None has the line that can't be parsed.
- **Cost.** The sieve looks for a second pattern, and a round number such as 1000 has no digits to sieve by. Neither was measured.
