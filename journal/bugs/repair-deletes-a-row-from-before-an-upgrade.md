# A repair deleted a row from before an upgrade

- **Found by** the independent check in `tools/`, a model, with `repair-deletes-a-row-from-before-an-upgrade.sh`.
- **How it showed.** An upgrade listed a key's two columns in another order. A repair from there deleted a price that it should have put back.
- **Cause.** Keys were compared by their bytes, so the earlier row was not found.
- **Fix.** A table's keys are compared by their columns' values, whatever their order, case or scale. The search for earlier values ends at a version whose key has other columns or types, and leaves those keys unknown. A topic's keys are still bytes.
- **Test.** `RepairsIT.aKeyKeepsItsEarlierValueThoughItsColumnsChangePlaces`, which fails on 0.5.0.
- **Cost.** A trial parses the key of each line that goes to a table. That was not measured.
