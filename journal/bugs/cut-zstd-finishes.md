# A job finished with input missing

Models found these in independent checks: of the connectors, the guards, the clients and the release. The test of each is in `BoundedFolderTest`.

| Script | How it showed | Cause | Fix |
|---|---|---|---|
| `cut-zstd-finishes` | A `.zst` file that was cut in a later frame "finished". | The library's stream ends quietly in a frame that begins in its last buffer. | `ZstdFrames` drives the context itself, and requires that the last call ended a frame. |
| `mended-file-loses-its-end` | Mending a bad line lost the last record. | The plan had only a length. | It also has a checksum of the last 256 bytes. If those have moved, the file is read to its new end. |
| `csv-stray-quote-hides-the-rest` | 99 rows after a stray quote were taken for one half-written line. | With a half-written last line, the framing was told of no end. | The end is first cut back to a line feed. A cell that has since been closed is read whole. |
| `double-star-skips-top-files` | `**/*.jsonl` left out the folder's own files. | Java's `**/` needs a folder. | The pattern is tried with and without each `**/`. |
| `latin-1-folder-is-skipped`, `latin-1-file-name-stops-input` | Such a folder was skipped, and such a file was "deleted". | Names were made into strings and back. | `FolderLister` walks by paths, and refuses or names what has no faithful name. |
| `damaged-gzip-is-published` | Altered records were published before the checksum was reached. | Records were passed on unchecked. | `CompressedFile` expands the whole file once first. |

**What failed.** The first check of an archive gave no records in the read that finished it, which an existing test caught.

**Cost.** Each attempt expands a compressed file twice, and checks all of a task's files before its watermark moves. `submit` reads the end of every bounded file. Neither was timed.
A plan from 0.3.0 has no checksums, so a pipeline that it submitted can still lose the end of a file that is edited.
