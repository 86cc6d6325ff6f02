# Packets on many machines

## The question

On 64 machines the network's threads took 3.3 µs a scan, against 0.5 among four, and the store got 410 bytes a scan, against 273 from a lone worker.
What do packets cost there, how much of that do longer ticks and longer queues save, and what are the store's other bytes?

One machine can't say. Its loopback has no tunnel, no interrupts and no host that takes time, and a packet's cost depends on those. The packets follow the number of peers, so it takes all 64 workers, and enough servers that those don't limit them.

The second run asks what the new moves, ticks and credit give together, with a backlog and with live input, and whether still longer queues or less compiling help.
The third asks whether the whole is 1.5 times as fast as 0.7.0 on the same machines, in each of three pairs.
