# Finding partitions, and when they are idle

## The problem

A pipeline's partitions were fixed at submission, so a followed folder never read a file that came later, and said nothing. Kafka adds partitions
too. And a task with no partition declared itself ended, which it can't if one may yet come; so finding partitions needs idleness first.

## Who finds them

| Option | Verdict |
|---|---|
| The leader lists, and starts a new attempt with a longer plan | Not built. Each new file would cost a restart, and the plan would grow for ever. |
| The leader lists, and sends partitions to tasks | Not built. It needs a second protocol, and state for assignments that are in flight at a failure. |
| Each task lists, and takes the names that hash to it | Built. Nothing is agreed, so nothing can be lost. It costs a listing for each task. |

Positions are kept by name, so they follow a partition through a rescale or an upgrade. Each log entry of a source carries the name, about 20 bytes
for 64 KB. Announcing it once would be smaller, but whatever cuts a log down would have had to keep that entry.

Finding new files brought a new danger: a renamed file is a new name, and would be read twice. When a file goes, its checksum is now tried against
files of the same length or stem, and a match stops the pipeline. Trying every file would cost a request for each on S3.

## Idleness

| Question | Choice | Why |
|---|---|---|
| When? | Seen to be caught up, without a break, for a minute | Time since the last record counts back-pressure and outages as quiet, and makes good records late. |
| With all idle? | The highest watermark | Keeping the last one depends on which fell quiet first. |
| How do consumers hear? | A reserved watermark value on the batch | The wire and the log already carry it. |
| When all are idle and a burst comes to all? | The first to wake waits 5 s for the rest | Otherwise the first partition read sets the watermark, and the others' records are late. |

Sources keep close in event time by waiting for the slowest (keeping-sources-together.md). That was off for followed input, where the slowest may be merely quiet,
but a Kafka backfill needs it. An unbounded source now waits only while the slowest one's event time passes at least twice as fast as real time.

## Edits far back in a file

Only the last 256 bytes were checked. A running CRC32C of everything costs 0.02 ns a byte, but comparing it means reading the file again. So that
happens only if the file's change time or ETag has moved: at the end of a bounded file, and in the background for a followed one. The background
read is paced, because a growing file has always moved.

## Messages as lines

A Kafka record has a key, headers and any bytes, while logs, staged output, `find`, slices and approved files all count and cut lines.

| Option | Verdict |
|---|---|
| A second framing, with lengths | Not built. Every one of those readers would need both, and approved files would not be text. |
| A line of JSON with the value as a string | Not built. Escaped quotes would defeat `find --match`. |
| One line with tab-separated fields, each text or Base64 | Built. Writing and splitting it took 4.9% of the tasks' samples in a profile. Binary values grow by a third. |
