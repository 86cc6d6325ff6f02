# A log that was compressed lost its unread lines

**Found by** the check of followed files, a model.

**How it showed.** Under `repeats=rotated`, Debian's logrotate with `compress` lost a line that was written just before a rotation, with no word, whether the pipeline ran or was stopped. With `delaycompress`, two rotations during a stop lost a whole log. So did a plain rotation whose predecessor had been deleted. Release 0.6.0 lost such lines too.

**Cause.** A rotated log was sought only by its inode, and an unseen one only beside the last that was seen. An archive is another file.

**Fix.** `LogArchives` goes by names and times of writing. Each log is accounted for up to a time. A file that is named like its archive and was written later must have a known id, or expand to just what was read, or be a copy of the present log's start. Otherwise the input stops, and says how much of the file was read.
The ledger keeps that time, so an archive that was there at the start, or was given up, is not judged again.

**Set aside.** Reading on in the archive would need no operator, but a followed partition would then need a place inside a compressed file. Expanding every archive needs no times, but stalls a task at each rotation. logrotate keeps a file's time, so few are expanded now. A compressor that does not has each one expanded once.

**What was left.** Archives in hidden folders, or under other names, were not found, and a damaged one was passed over, until [a later fix](odd-archive-hides-unread-lines.md). One that we can't expand, such as xz, stops the input if it is newer than the last listing of its log, though it may have been read.

**Tests.** Seven new cases of `RotatedLogTest` failed before the fix. Another holds that archives and copies with nothing unread stop nothing, as does `FeedModelTest`, which now compresses old logs.
