# Checks of the contracts together

Each contract had an independent tester, and every one of them found bugs, which that contract's entry lists. These runs came after the contracts were merged.

| Check | Commit | Result |
|---|---|---|
| The scripts of bugs that earlier releases had | 5b38e87d | 319 of 321 are right. One is the open stall of one key's timers. The other looks for a sentence in a page of the manual that has moved. |
| The scripts of bugs that 0.4.0 had | 7df23ef0 | All 12 are right. |
| The check of promises, by a model that wrote none of the code | 7df23ef0 | Eight scenarios held and two broke. `restored` held on an earlier commit. Nine were not run to their end. |
| `faults/run pressure`, on six cores | 7df23ef0 | Seven scenarios passed. `no_room` took 5 epochs to record in full again and `full_directory` took 9, against a limit of 2. Both passed once without [slow start](logs-in-flight.md#slow-start-lost), but 0.4.0 missed `no_room` too, so the cause is not known. |
| `faults/run --rounds 4`, on eight cores | 7df23ef0 | Every promise held, in 4,239 epochs. The whole campaign has 24 rounds. |

Published output was right in both broken scenarios. Both were new faults of replay, and both scenarios held once these were mended:

- `try` of unchanged code fired timers earlier than production had. It told from the emitted watermark whether production had left timers due, but a timer that is set for a time already past does not hold that back.
  A task whose state has not changed now takes its own due timers for production's. `OvertakenTimersTest` reported 11,904 changed lines before that. Its first form passed on the faulty code, since one ordered partition never leaves more timers than one slice fires.
- An unchanged chain diverged on a dead letter's position. A thinned read numbered its lines one after another, which did no harm until chains took every dropped line. `SparseLinesTest` failed first.

## Speed

Release 0.4.0 and 7df23ef0 ran in turn, three times each, with everything recorded and the output checked. Rates are in thousands of events a second.

| Pipeline | 0.4.0 | 7df23ef0 |
|---|---|---|
| parcel-eta, 30M scans on 4 cores | 1,147, 1,542, 1,622 | 1,534, 1,607, 1,548 |
| order-ledger, 5M events on 2 cores | 72, 70, 69 | 220, 236, 245 |
