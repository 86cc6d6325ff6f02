# Describing what state means

**Problem.** Each round found another upgrade that misread state, and each fix added one entry to a list of what is wrong. A seeded test that changes one type or setting failed 25 of 44 cases on release 0.7.0.

**Decision.** Every kind of operator must describe its state, by an abstract method, and a library completes the description of the operators that it adds. It has the declared classes, the settings as text, and the functions that only records can compare.
State passes if both versions agree, or differ by a change that `TypeChanges` lists. All else needs `--keep-state`.

## Options

Only the last was built.

| Design | What decided |
|---|---|
| Mark precision, order and so on in the schema | Stored plans of 0.7.0 lack the marks, so the first upgrade would check nothing. It also needs a feature level, and is one more list of known cases. |
| Compare the functions' bytecode | Any fix changes it, so every upgrade would ask, and people would add the option by habit. [Following each key](following-keys.md) came later. |
| Wrap a library's function in an object that describes it | It adds a call for each record, and a node of 0.7.0 could not load the wrapper. |
| Make the description from both jars, whenever they are compared | Nothing is stored, and it reaches pipelines that already run. A library of 0.7.0 says nothing, so its operators ask. |

## What changed on the way

- An earlier fix held that a total which no capture reaches must pass, lest ordinary upgrades be refused. That was how a changed total got through, and it now asks.
- Asking at first also caught totals whose items can't be written. Their totals are now compared all the same, and only a difference leaves them untried.
- The check for rounding in `Resolver` went, since the declared classes show more. It could not tell `Timestamp` from `Date`.
