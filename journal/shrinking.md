# Shrinking an incident, and pseudonyms

## The problem

`keep` took one key and a run of 20 to 200 events. A chain has many keys in several operators, and its cause may be a million events
before its effect.

## The search

Only events that the fix changes can matter, since a key can start from production's state just before its first kept event. Those are
held in memory, and chunks of them are dropped, halving, while the two versions still differ. The test of a candidate is the kept test
itself, run on both jars, so no candidate can pass here and fail there.

Two guesses come first: each key's last 32 changed events, and then its first and last 16. With 904,451 changed events of the hottest
depot, the first guess held, and the test had 2 events in 3.5 KB.

The guesses were at first tried the other way round. That kept a cause from long before when there was one close by, and the test
lost the wrong line's exact bytes for nothing.

## Fewest events against production's bytes

Dropping events from between a cause and its effect changes what even production's code writes. Both sides were built and run on a
depot whose pace had been skewed six epochs before the wrong line:

| Events between are kept up to | Test | The wrong line |
|---|---|---|
| 40 (`9e3fb7f`) | 37 events, 15 KB, 37 approved lines, 36 scans' data | Byte for byte |
| 8 | 3 events, 6 KB: the cause, its record and the effect | Written again by production's jar |

Eight was chosen: nobody reviews 37 lines at night, and each is somebody's data. A thinned bundle says so in its scope, and it is
recorded again, so that `assertMatchesProduction` still means what the old code does.

Up to eight events, the fix's line must also be the one that the whole bundle gave. Without that rule, `replay` showed 1559 becoming 5
and `keep` then approved 782, because the key started from a state that the bug had already spoilt.

A record or timer that only the fix has is not an event of the bundle, so at first the epoch that it arrives in was cut away, and the
test fell back to the upstream operator alone. Such places are now kept as pieces with no event.

## Pseudonyms

Replacing bytes of equal length everywhere would reach inside lists and maps, but a short value also matches by chance in binary data,
and sorted maps would lose their order. Values are replaced through the schemas instead, and what can't be reached is refused.

Replacing only the named fields fails at once: a parcel is also a key, and `id` in another record. So texts are replaced by value.
Numbers can't be, since 7 is everywhere. Stand-ins are random and not a keyed hash, so there is no key to keep or to leak.

Three ways to leave data behind were found by reading the code, after the first version had passed its tests: Base64 in a binary
message, a short value in CSV, and other values of the field inside a state's list. The result is now listed again and searched.
