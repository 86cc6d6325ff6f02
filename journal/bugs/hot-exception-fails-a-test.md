# A hot exception fails a test now and then

- **Found by** `.ci/run`, in landing 3. `RedirectsTest.callsThatGetPollsReturnAndThrowWhatTheJdksDo` got a `NullPointerException` with no message from the JDK's `Matcher`.
- **Cause.** Once the JIT has compiled code that often throws, it throws one shared exception with no message. The `reprise` command turns that off, and the JVMs of unit tests did not.
- **Fix.** They have the same option now. The test is unchanged, and so is the product.
