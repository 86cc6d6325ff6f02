# Other users of a machine could get production's data

Models found these: the first three in the independent check of guards, the fourth in the check under stress, and the last as the first landing's tester of the operator's tools.

| Script | How it showed | Cause | Fix | Test, and how it failed first |
|---|---|---|---|---|
| `cache-is-open-to-all-users` | Cached state had mode 644. | Folders were made with the default mode. | `NodeFolder` closes each folder in `--dir` at every start, and `cluster up` closes the folder that has a node's log. | `NodeTest`, with the last row |
| `console-token-reaches-other-ports` | Another local server was sent the console's cookie. | Cookies know no ports. | The cookie is for a random path, under which the pages are served, and their links are relative. | `ConsoleIT`: the cookie was offered to port 1. |
| `console-link-goes-to-ipv6` | A process on `[::1]` got the link with its token. | The link said `localhost`. | It says `127.0.0.1`. | `ConsoleIT`: a browser that may resolve no name could not open the link. |
| `ctrl-c-leaves-production-data` | Scratch folders stayed after Ctrl-C or a closed pipe. | Only `close` deleted them. | `Temporary` also deletes them at exit. Bundles in the making use it too. | `ScratchTest`: the folder was not empty. |
| `node-keeps-purged-lines-of-a-trial` | Lines stayed in `try/` through a purge. | Only the next trial emptied it. | A node deletes `try/` and `audit/` as it starts. | `NodeTest`: `try/lines` still existed. |

**Wrong turns.** Closing `--dir` itself was dropped, since it may be a folder that the user shares. A random name under `.localhost` was dropped, since not every browser resolves one.

**What is left.** A process that is killed with SIGKILL leaves its temporary folder, which only its user can read. A repair's folder and `--corrections` follow the umask, as other files that a user names do.

**Cost.** An address of the console that was saved from an earlier run no longer opens without the new link.
