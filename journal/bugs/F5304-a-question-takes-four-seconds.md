# F5304: a question with `?wait=1` took 4 s, not 3

**Who found it.** A model testing the core.

**How it showed.** At a replica that had just been cut off, `GET /changes/KEY?wait=1` got its 503 after 4 s.

**Cause.** The limit of 3 s held for the wait for the number, and not for the word with the leader.

**Fix.** That word ends 3 s after the request came, too.

**Test.** `TestAQuestionThatWaitsEndsInTimeWithoutALeader`.
