# F5100: the doctor says "reached" of another witness's address

**Found by** a model following the witness's guide, in 0.8.0.

**How it shows.** An operator copies a colleague's command with its `--address`. The doctor says that the replica reaches this witness there.

**Cause.** The replica's probe does not ask who answers.

**Still open.** No fix has been tried.

**Test.** The story `the-doctor-says-reached-at-another-witnesss-address`.
