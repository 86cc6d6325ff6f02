# A redirect was no way out of a sink that blocks, or that can't run transactions

Scripts: `protocol/redirect-hangs-on-blocked-sink.sh` and `services/at-least-once-is-no-way-out.sh`. The independent checks of the protocol and of the outside services, both models, found them.

**Causes.** The publisher waited for its call to the old sink, however long that took. And it took the kind of delivery from the epoch's own URL, and not from where the epoch was going.

**Fix.** When an epoch's destination changes, the leader interrupts its calls, leaves them behind and starts afresh, as a new leader would. An epoch that is redirected to `delivery=at-least-once` goes through the sink's `writer`.

**Tests.** `WaitingOutputTest.aRedirectGetsPastASinkThatNeverReturns` and `epochsThatAreRedirectedToAtLeastOnceDeliveryGoThatWay`.

**Cost.** A call that ignores the interrupt keeps its thread.
