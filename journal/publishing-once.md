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

The last is what directories get. It needs a step that makes the file and uses up a token at once, and S3 has none, so S3 gets the
second, with one write an epoch: listing and deleting marks as well broke `FleetTest`'s bound on calls. Each try needs a new batch even within one leader: its first mark may land late, while its second try is copying.

Marks are kept for each output, not each folder, because two URLs can name one folder, and one output's mark would then hide the
other's files. `OutputFolderTest` stalls a leader before each of its calls in turn while another takes over.
