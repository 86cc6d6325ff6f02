# With a fast clock, a lost Kafka marker doubled an epoch

Script: `clients/lost-marker-with-a-fast-clock-doubles.sh`. The independent check of the clients, a model, found it.

**Cause.** A lane with no marker compared the leader's time of the commit with the broker's time of its producer's last write.

**Fix.** It refuses whenever a partition still knows its producer. Where Kafka has forgotten the producer too, only the epoch's age is left to go by, and the margin for that is now an hour and not a minute.

**Test.** `TornIT.aMarkerThatIsGoneIsMissedWhateverTheLeadersClockSaid`.

**Cost.** If someone deletes a lane's group and its node restarts before the lane's next epoch, the output stops and asks, though it would have repeated nothing.
