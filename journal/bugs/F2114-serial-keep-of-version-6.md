# F2114: version 6's `--serial keep` advances the serial

**Found by.** A model that tested the operators' tools.

**How it showed.** `halden submit --serial keep` of version 6 succeeds at upgraded replicas, and the serial moves.

**Cause.** That program sends no `?serial=keep`, and without it the specification has the authority advance the serial.

**Still open.** The request is exactly one that the specification tells the authority to complete, so either reading breaks a documented client. The changelog now has the step: upgrade submitters' `halden` with the replicas.

**Test.** `TestBugTheRequestByWhichVersion6KeepsTheSerialAdvancesIt`.
