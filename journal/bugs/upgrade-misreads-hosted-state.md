# An upgrade misread hosted state

- **Found by** the independent check `hosted` of release 0.7.0, a model.
- **How it showed.** `upgrade` accepted another size of window, an added time to live, and another class for a state that is stored as text. So it did a serialized class with another version, which the known issues had.
- **Cause.** A hosted operator was a plain `process`, and showed an upgrade only its schema.
- **Fix.** Each gives its `Meaning`: its window, lateness and fold, and each state's kind, type and whether it expires. A fold is tried by adding two records, since many can't merge. `NamedClasses` compares a class's `serialVersionUID`, and all the code of one that writes itself.
- **Test.** `HostedUpgradeTest`, all twelve of whose changes were accepted, and `NamedClassesTest`.
- **Cost.** More upgrades need `--keep-state`, as does the first of every job that was built with 0.7.0. A broadcast state whose descriptor is in no field is not described.
