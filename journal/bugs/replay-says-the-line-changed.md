# A replay and a trace claimed more than they knew

- **Found by** the independent check of the on-call tools, a model, with `replay-says-the-line-changed.sh` and `trace-follows-the-wrong-waiting-record.sh`.
- **How it showed.** A wrong fix changed only the state, and `replay` said that it changed the fetched line. Of two records that waited for one time, `trace` blamed the first for the second's line.
- **Cause.** Any change to the line's event counted as a change of the line. Only one waiting record was kept as a candidate.
- **Fix.** The replay looks at the event's lines to that output. If it wrote several and only some change, it says so, since a bundle does not know which of them was fetched. `trace` names every record of that time, last first.
- **Tests.** Two in `AwkwardValuesTest`.
- **Cost.** None.
