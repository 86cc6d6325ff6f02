# A folder's files stopped an input, with no way past

Models found these in independent checks, but for `oversized-record-has-no-way-past`, which the manual admitted. The tests are in `BoundedFolderTest` and `FollowedFolderTest`, unless another is named.

| Script | Cause | Fix |
|---|---|---|
| `many-compressed-files`, `archive-of-compressed-files` | Every file kept its decompressor from its first read to its end, and filled the heap. | A task keeps 16. A file closes after its first records, and one that must wait gives its turn to an open one. The test is `FramedFilesTest`. |
| `growing-gzip-never-ends` | An archive was read only up to its planned length, and a bounded input ignored `lost=`. | One that fails its check and has grown is read to its new end. `lost=` is honoured. |
| `long-line-in-gzip-has-no-way-past`, `oversized-record-has-no-way-past` | Only a plain file's lines could be passed over. | `LongRecord` serves both readers, and goes by a record's or a block's stated length. Avro's blocks have no test of it. |
| `files-option-keeps-stray-file`, `hidden-link-stops-input` | Saved names were opened without the pattern, and the listing failed on any entry. | The ledger drops a name that is no longer input, and the lister judges a name before it complains of it. |
| `doubled-slash-in-a-key` | The listing gave a key that the store would not read. | `submit` refuses it, and `status` names one that comes later. |
| `input-link-reads-the-secret` | Any link was followed with the node's rights. | None is followed out of the folder to a file that only its owner may read. That is checked again at the first read, but a link that is swapped between that read and the check still passes. |
| `following-nothing-is-silent`, `file-as-input` | Any empty listing was accepted. | A file, a pattern and an unknown option are refused, and `status` names a missing directory. |
| `corrected-input-demands-old-files` | Notes of seen files went only by the input's name. | They name the folder too. |
| `bounded-source-with-a-gone-partition` | `GONE` dropped a bounded partition's position without ending it. | It counts as `ENDED`. The test is `OwnSourceTest`. |
| `ended-source-sleeps-through-barrier` | A connector that blocked used up the barrier's wake-up, and the task parked with no limit. | The task looks again after it has told of a commit, and an ended one parks for half a second at most. The test is `OwnSourceTest`. |

**Cost.** If more than 16 compressed files of one task overlap in time, those that wait hold the watermark, so windows stay open longer. This was not measured.
