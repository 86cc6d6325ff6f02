# A total that was merged in place lost its records

The suite's check of visits found this between releases, after `e26686b4e`. No release had it.

A window keeps the stored bytes if a merge returns the earlier total itself, since a record of numbers can't have changed. That commit stopped copying a plain class before its merge.
A class of numbers whose merge changes and returns `this` then seemed unchanged, so each window kept only its first record.

The shortcut now applies only to totals that need no copies. `PlainTypesTest.aTotalOfNumbersMayBeMergedInPlace` tests it.
