# Durability in a directory

## The problem

A file becomes visible at `link` and durable at the `fsync` of its directory. A writer that dies between
the two leaves an object that others can act on and a power cut can take back. For a manifest entry
that means output published for an epoch that later never committed. The same holds for the directories
above it, which the dead writer may have just made.

This came from reading the protocol, not from a failure. The options were weighed by the system calls that
they need; only the chosen one was built.

| Option | Why not |
|---|---|
| Every reader syncs the directory | A device flush for each poll of each manifest, and on input folders |
| A writer remembers which directories it has synced | Another process may prune one and make it again |
| A second "done" object | Twice the writes, and the same gap before the second |

## The choice

The draft's own name is the marker. It is unlinked only after the directories are synced, so a file with
one link is durable, and so is the path to it. A reader needs only `stat`. It syncs when it meets a second
link, which is rare, apart from published output. A writer syncs the whole path unless the folder already
holds a file with one link. `put` has to rename, so it renames a second link and keeps the first.

Drafts live in the root. A sweep then lists one directory, and a dead writer's draft can't keep an
epoch's folder from being pruned.

Deletes are not synced. What a power cut brings back is garbage that the next sweep finds again.

## Cost

CPU for 8 MB objects in 32 native buffers, sync included, on ext4 (three rounds of 1.5 GB): 0.043 to 0.099
ns a byte. The checksum of the same bytes, read back from memory, cost 0.075 to 0.11: more than the write,
and six times what it costs in cache. So writers now pass the checksum in, and a log object's is
computed from those of its blocks (450a976).
