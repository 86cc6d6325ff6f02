# Showing each output file once

## The problem

Publishing was "copy, then append `Published`", with the entry lingering up to a second to share a write. A new leader copied
again whatever the manifest did not cover. That is harmless while files stay put, and doubles data for a reader that moves them
away. And `submit` looked for files of the same pipeline name, so two stores that submitted before either had published both
passed, and then wrote the same names.

## Options

| Design | What is left |
|---|---|
| Append `Published` at once | Every epoch in the time of one manifest write, and a stalled leader for ever |
| A mark in the folder after the copies | One epoch, while it is being copied; a leader that stalls after reading the mark |
| A mark before the copies | Loses files |
| Hidden copies, a mark, then renames | A stalled leader makes the hidden copy again after its rename, and renames it again |
| The same, with a batch of hidden copies for each try, and a create-if-absent mark that names one batch | Nothing |

The last is what we have. It needs a step that makes the file and uses up a token at once, which in a directory is a rename.
Each try needs a new batch even within one leader: its first mark may land late, while its second try is copying.

Marks are kept for each output, not each folder, because two URLs can name one folder, and one output's mark would then hide the
other's files. `OutputFolderTest` stalls a leader before each of its calls in turn while another takes over.

## On S3

We first held that S3 has no such step, and gave it the second design. With a reader that moves files away, `PublishingTest` then gets an epoch twice as
soon as a leader stalls after reading the mark. Conditional writes don't help: once the reader has deleted a file, "create if absent" succeeds again.

But completing a multipart upload is that step. The upload has the file's final name, shows nothing until it is completed, and is gone afterwards.
So a batch is a one-part upload for each file, and the mark holds their ids. Whoever reads the mark completes them, and `NoSuchUpload` means that someone has.
Reports say that Amazon answers a repeated completion with success, where MinIO refuses it; only MinIO was tested.

| An epoch of 8 files | Requests, besides checking the staged parts | 64 KB each | 8 MB each |
|---|---|---|---|
| Copies, then a mark | 9 | 13, 17, 20 ms | 67, 67, 71 ms |
| Uploads | 29 | 33, 36, 47 ms | 83, 84, 86 ms |

These are medians of nine epochs in three alternating runs, after one to warm up, with MinIO sharing three cores. Twenty milliseconds is little
beside the 2 s allowed from barrier to output. Amazon charges for the requests.

What is left is that a lifecycle rule, or MinIO by itself, may abort an upload after a day. "Upload gone, file absent" is then the same state whether
the file was completed and moved away or never shown, and no further note can tell them apart, since none can be written in one step with the completion.
It takes a leader that dies within those milliseconds, and no successor for 20 hours. We first repeated the file, and now stop and ask. A mark is emptied once its uploads are
complete; otherwise any cluster that was switched off for a weekend with `Published` unwritten would be in that state.

On several servers, a pipeline's marks are kept on one, because a listing of several could miss both a mark that was being deleted and its successor.

## A sink that is ahead of its store

Marks were compared by epoch number alone, under the pipeline's name and the store's id. A pipeline that took a deleted one's name found Kafka's markers ahead of it, skipped every
epoch, and reported them published. A store from a backup does the same to any sink.

An id for each pipeline cures the first, for users' sinks too. It can't cure the second, since the backup has the id. Refusing a mark beyond the manifest's last epoch is not enough either, because
eight more epochs may commit while the output waits. Comparing commit times by their order would rest on clocks. So a mark holds its epoch's commit time, and that must equal the manifest's.

Whether a second completion brings a deleted file back is now asked of each server, with a hidden file, as a folder is claimed. Asking for the upload's state before each completion
would have left a race, and the SDK's own retries.
