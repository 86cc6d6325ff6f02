# `try` and `repair` ignored what a script reads

- **Found by** the independent check in `incidents/`, a model, with `try-passes-a-script-that-reads-another-table.sh`, `repair-reads-kafka-metadata-as-null.sh` and `repair-ignores-the-scripts-options.sh`.
- **How it showed.** `try` called a script identical that read another price list. A repair ran a fix on metadata that was never recorded, and wrote -1300 for 700. Its upgrade then kept the old URLs, so the live column stayed NULL, and a new idle timeout never took effect.
- **Cause.** `SubjectOptions` kept only the script's jar.
- **Fix.** The URLs travel as `GivenUrls` in `Trial.Subject`, `TrialOrder` and `RepairedState`, also for `apply --try`. `InputChange` compares each input with that of each attempt, and asks the connector's `InputRules.changesRecords` about each option that differs. An unknown option counts as a change. The run stops where the recording can't answer.
- **Test.** `OtherUrlsTest`, which can't be compiled without the fix, and `RepairsIT.aRepairRunsWithTheScriptsUrls`, which fails on 0.5.0.
- **On the way.** Refusing every change of `idle` would have been simpler. But the recorded run is one that a shorter timeout allows too, had the records come faster, so only a longer one is refused. A tester, a model, then found that an Iceberg input's new `columns=` kept epochs of 0.5.0 from being tried. Recorded columns now count as no change, which `RecordedColumnsTest` shows.
- **Cost.** A fix that needs unrecorded metadata can't be repaired with, only deployed. `try` and `repair` gained `--in` and `--out`, since nothing stored says whether a URL differs because the script was edited or because `submit` overruled it.
