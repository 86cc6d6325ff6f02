# The repair of a fix that added `inTimeOrder` did not wait for the table

- **Found by** the tester of the operator's tools in landing 5, a model, with `repair-does-not-wait-for-the-table.sh`.
- **How it showed.** Orders had raced a slow table, and were priced at 0. A real run of the fix priced them all, but the repair kept those lines.
- **Cause.** The table's channel had not held production's watermark. The merge took every channel that production's watermark passed for an idle one.
- **Fix.** A channel that production ignored holds the watermark until it has ended, has fallen idle or has got that far.
- **Test.** `RecordedMergeTest.aChannelThatProductionDidNotWaitForHoldsTheWatermark`.
- **Cost.** None known.
