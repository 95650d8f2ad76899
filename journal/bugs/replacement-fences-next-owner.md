# A replacement fenced the room that had opened it

**Symptom.** `room_that_reopens_at_once_finds_the_replacement` failed once in CI, and in 11 of 224 runs with 32 at a time. The room had opened the new file, and was then fenced. No data was wrong.

**Cause.** The room's open fenced the upload before its acknowledgement. The upload asked whether its commit was durable, and it was not yet, because the room's start record, which adopts it, was still on its way.
So the upload opened the database again, only to find its commit there.

**Fix** (`host/src/upload.rs`). After its commit, a fenced upload waits until the durable state has a later generation, for at most 2 s.

**What remains.** 2 of 256 such runs still fail. Their cause was not traced. The test is unchanged.
