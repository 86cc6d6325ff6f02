# A second record with a wrong zone excused the first

- **Found by** an independent check of the [first fix](one-wrong-zone-drops-the-next-hours.md), a model. Release 0.7.0 missed both records.
- **How it showed.** In a backlog, two records were nine hours ahead and a quarter of an hour apart. The sound records after them were late, and the pipeline ran on.
- **Cause.** `ClockLeaps` dropped its doubt as soon as times went on by ten minutes, as a simulation's do.
- **Fix.** The doubt now follows each step that is at most half of the leap, while times are ahead of the clock by at most a day.
- **Test.** Two of the three cases of `ClockLeapsTest.aLeapStaysInDoubtWhileTimesGoOnInSmallerSteps` failed before.
- **Cost.** A simulation that crosses the present in one long step, goes on in short ones, and then has a record from within that step, now stops until it has `allowFutureTimes()`.
