# An outage of a lookup made dead letters

- **Found by** the tester of clients and connectors, a model, in landing 5. Release 0.3.0 has it too.
- **How it showed.** A `Format.Custom` asked a lookup for each record's schema. The service was away for 5 s, and ten sound records became dead letters.
- **Cause.** `CustomFormat.decode` took every exception for a bad record.
- **Fix.** It lets `LookupFailed` through, so the pipeline restarts and tries the record again. Captures of earlier releases keep the old rule.
- **Test.** `CustomFormatTest`, whose first test failed before the fix. The tester's script exits with 0.
- **What failed on the way.** The first fix missed a failure that a library had wrapped, as a tester of fixes, a model, showed. It now looks at the causes.
- **Cost.** A record for which the lookup always throws now stops the pipeline, unless `decode` catches that.
