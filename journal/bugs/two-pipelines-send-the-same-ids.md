# Two pipelines gave `sendTo` the same ids

- **Found by** the independent check `wild` of release 0.7.0, a model.
- **How it showed.** A jar was submitted again under another name, and a receiver that passes over known ids dropped all of its records.
- **Cause.** An id had nothing of its pipeline, and every submitted one begins at `a1.e1`.
- **Fix.** A sent id ends with its attempt's random token. A record must keep its id when it is sent again, also by a node of another release. So only an attempt that starts at level 8 with a `send://` output draws the token of 16 digits that marks this. `trace` and `fetch` take such an id, and refuse another pipeline's. A random first attempt would have kept the form of ids, but has only ten digits, and reaches no running pipeline.
- **Test.** `SendingIT.twoPipelinesNeverGiveOneId`, which got 20 records of 40.
- **Cost.** Sent ids are 17 characters longer, and `find` shows them without that end.
