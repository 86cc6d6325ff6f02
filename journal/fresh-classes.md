# Fresh classes for each replay

## The problem

A node loads a pipeline's classes anew for each attempt. Kept tests, audits and the checks of an upgrade loaded them once. So one test got another's zone, one attempt got another's constant, and one operator's refused I/O counted
against all the others. A case showed each.

## Options

| Option | Outcome |
|---|---|
| Clear the defaults between runs | Not built. It loses what a static initializer has set, and leaves static fields. |
| Classes for each audited task | Not built. A wide pipeline would be loaded and compiled hundreds of times. |
| **Classes wherever production had its own** | Chosen. A log says which tasks shared a node. Older logs don't, and get classes for each attempt. |

The JVM lets only one class loader have a native library's file. A kept test that fails with `UnsatisfiedLinkError` on fresh classes runs again on the first classes that had native code. A child JVM would keep such tests apart
too, but could not take a definition that the test has set up, and was not built.

## Trials

A trial at first shared classes among nodes with equal defaults, to save copies. Unchanged code then diverged if a lookup's client had set another zone on each node. A trial now goes by the node in the log, as an audit does.
It holds a copy of the code's static data for each node, and that cost was not measured. A log of release 0.4.0 names no node, so like nodes still share classes there.

## Logs that name no node

A log of 0.4.0 does not say which tasks shared a node, so trials gave like nodes one copy of the classes. If a lookup's client had set another zone on each, a constant then had one node's zone for both, and unchanged code changed 19 of 50 lines.
Each task's log does have what its node's constants read, so a copy for each task is always right. That costs loading and compiling for each task, so it is done only for a jar that has a call to set a default. Audits now use the same rule.

A chain's replay gave all its parts one copy, on any release's logs, so production's own jar diverged. It now uses that rule too, but only if its logs show different defaults or one that code set. Other chains keep their one copy.
