# F5020: one applicant with new keys made `admit --all` fail

**Found by** a model testing the roster's commands. Release 0.8.0 has it.

**How it showed.** An applicant ran `keygen next`, so two lines had its name. `admit --all` then failed for everybody.

**Cause.** Nothing chose between a line and the line that its key had endorsed, and the command ended at the first name that it could not decide.

**Fix.** The endorsed line counts. `--all` leaves out a name that it cannot decide, and says so.

**Test.** `TestAnImpostorIsNotChosen`.
