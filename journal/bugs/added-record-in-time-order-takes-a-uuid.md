# Under `inTimeOrder`, an added record takes another's random values (open)

- **Found by** a tester of fixes, a model, in landing 5.
- **How it shows.** Both `try` and a chain's replay report an untouched order as changed. Release 0.3.0 has it too.
- **Cause.** One timer event hands out all records of a key and time, and draws are counted within that event. [The fix for other records](added-record-takes-the-next-ones-uuid.md) renumbers only inputs.
- **Not mended.** No code was tried, as there was no time left for a fix and its tester. It would change how production draws.
- **Test.** The case `added-record-in-time-order-takes-a-uuid.sh`, which is expected to fail.
