# A dry run changed its exit code

**Found by** the check of promises, which a model ran on the fourth landing.

**How it showed.** `apply --dry-run` exited with 2 for a change that an upgrade would refuse. Release 0.5.0 promised 1 for any difference, so the scenario `deploying` failed.

**Cause.** When the dry run gained an upgrade's checks, it took their exit code too.

**Fix.** It still prints the refusal, and exits with 1.

**Test.** `RepairIT` now demands 1. It was changed with the fix.

**What failed on the way.** Nothing.

**Cost.** A script that wants to know of a refusal must read `--json`, or use `--try`.
