# A followed input left lines unread, or did not say why it waited

**Found by** the independent checks `wild` and `buckets`, both models, in release 0.7.0.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A preallocated file, or one whose stray quote was replaced, was never read on. | A quiet file was read only if its length changed. | While it has unread bytes, its id and time count too. | `FollowedFolderTest` |
| A rotated log hid the rows behind an open quote. | Only a followed file's reader named those. | Both use `HalfRecord`. | `RotatedLogTest` |
| A stop at a busy log's archive named neither that nor a count. | The check of owed files failed first. | That failure now looks for archives, and counts from the commit. | `RotatedLogTest` |
| A failed lookup of the server's name restarted the task. | Only the first cause was looked at. | All are. | `S3ErrorsTest` |
| `status` blamed the code for an outage. | A stuck task came before its input's reason. | A stuck source gives its own. | `HoldupsTest` |

**Cost.** None.
