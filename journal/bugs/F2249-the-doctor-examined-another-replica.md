# F2249: the doctor examined another log's replica

**Found by** a model testing the operator's tools.

**How it showed.** It exited with 0 for a replica that had never run, since another had its HTTP port.

**Cause.** It checked only a witness's name.

**Fix.** It checks a replica's too.

**Cost.** None.

**Test.** `TestAnotherReplicaAtThePortIsNotTakenForThisOne`.
