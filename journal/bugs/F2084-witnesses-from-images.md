# F2084: a log never began with witnesses from images

**Found by** a model testing the operator's tools.

**How it showed.** Witnesses that `setup --root` had made were unpacked once. All sat out, so no certificate could end that.

**Cause.** A copy of the first record counted as a restore.

**Fix.** A copy of a record that has never signed waits for its sample, and signs and keeps nothing until then. It sits out if anything is published under a roster that lists it, and otherwise goes on. See [the proof that files are the newest](../proof-that-files-are-the-newest.md).

**Cost.** See [F2320](F2320-a-founders-first-backup.md).

**Test.** `TestAFirstRecordFromAnImageSignsTheFirstStatement`, and "from before its start" in `TestRestoredFilesSitOut`.
