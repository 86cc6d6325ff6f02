# A key's history was not found, or was another key's

- **Found by** four independent checks, all models: that of the on-call tools with `spread-key-has-no-history.sh`, of guards with `quoted-key-means-another-key.sh`, of timers with `dropped-operator-cannot-be-searched.sh`,
  and of the console with the steps `history-skips-expired-epochs` and `false-no-event`.
- **How it showed.** A spread key had no events and no state. Asked for `"q"`, `state get` showed `q`. An operator's old name was refused. A history jumped over purged epochs in silence, and a pasted key with a no-break space had none.
- **Cause.** A typed key had one reading, in the newest plan. Expired epochs were named only at the start of a history.
- **Fix.** `TypedKey` gives every reading: with and without its quotes, and under the keys of `NAME-hot` for each task. Names and keys are checked against every retained plan. A page of history names the epochs that expired within it.
- **What is left.** `trace` still prints the keys of `NAME-hot` as Base64. The two points of `false-no-event` about the console's own search are not changed.
- **Tests.** Two in `AwkwardValuesTest`, and `UnsearchedTest.epochsThatExpiredBetweenAKeysEventsAreNamed`.
- **Cost.** `state get` reads all of `NAME-hot`, which has only hot keys.
