# A chain missed a change upstream, another folder, and a hosted window's size

**Found** by reading the code, as [the rule for chains](../chains-that-judge-a-fix.md) was built.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A fix changed the last operator, and also an event upstream that the chain lacked. With no store, or over 100,000 events, `keep` approved a line that no real run gives, with a note. | Only running those events could show the second change. | `UpstreamCode` compares all the code and settings before the first changed operator, as an upgrade does. If they are the same, the events need not run. If not, they run where they can. The limit of 100,000 is deleted. | `OmittedEventsTest.aFixOfTheLastOperatorAloneNeedsNoStore` |
| A script that read `t` passed for one that read `old/t`, on a machine that lacked either. | Only the absolute path was stored, so any ending of it matched. | The path is also stored as it was written, and must be equal. | `UnsoundReplaysIT.aFolderIsNotAnotherWhosePathEndsAlike` |
| A hosted window of another size ran on production's open windows. | It is a `process`, whose state a fix may read as it likes. | One that says it has windows is compared as any window is. | `HostedWindowChainTest` |

**Cost.** A replay whose first change is behind events that the chain lacks follows both jars' code, which takes about a second. In return a fix of the last operator reads no store, and prints its lines. A parameter that a function upstream holds counts as a change there, even if that function ignores the new value. A script that 0.7.0 submitted has no stored relative path, so on another machine its fix must give production's absolute one.

**What was undone.** Where the code differed upstream and the events could not run, the replay at first said that it could not verify. The comparison is too coarse for that: it refused, with no store, fixes of one keyed function that six existing tests expect to be kept, since another class or a shared parameter counts as a change upstream. So such a replay again diverges with a note, and the bug stays open.
