# `dead-letter` was refused for a lifetime that the code had always had

**Found by** the independent check of the release, a model.

**How it showed.** Release 0.2.0 accepted `expireAfter` on untimed input. Once such a pipeline stopped at a bad line, `dead-letter` said that it had no watermark to count the lifetime from.

**Cause.** That release's plans name no lifetime. Planning the same jar again gave one, which looked like an upgrade that adds expiry.

**Fix.** `UpgradeCheck` leaves that rule out if the jar's hash and the program's parameters are the same. That also covers redirects and forks. Leaving it out for every old plan would have let new code add a lifetime with no time to count from.

**Test.** `OldPipelineTest` now submits plans with no lifetime. It had used today's, and so missed this.
