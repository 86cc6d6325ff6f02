# A waiting record has its own seed

## The problem

Random values were a function of the epoch's seed, the event and the count of its draws. With `inTimeOrder`, one timer releases all of a key's records of one time. A fix that let
one more record through therefore gave it the next record's UUID, and a repair withdrew a ticket that the fix had not touched. Reads of the clock shifted in the same way.

## Options

| Option | Outcome |
|---|---|
| Derive the values from the record's bytes | A fix to one field would change the record's ticket. |
| Have the replay count the records that it added and removed | Every tool that cuts events, such as `keep`, would have to do the same. |
| Store the epoch and number of the record's arrival, and mix them with the releasing epoch's seed | It takes about 6 bytes. But a longer lag, which is the commonest fix for such an operator, releases the record in another epoch and changes every ticket. |
| Store a seed that the record draws as it arrives | Chosen. It takes 16 bytes and one AES block for each waiting record. |

Only the last was built. The seed is at the end of the entry's key in the tree, so the state's schema is unchanged, an upgrade leaves the seed alone, and old entries simply have none.
A record's reads of the clock are numbered from a place that its seed gives. Once the clock has moved within an event, each later reader gets a tick of its own, so dropping one loses no other's time.

In a log of 0.4.0, a record that only the fix sends gets a seed, and so takes no other's values. A record that the fix removes would shift the draws of those of its key and time, so `try` and `repair` then cannot verify.
