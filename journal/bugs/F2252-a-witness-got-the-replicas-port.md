# F2252: setup gave a witness the replica's port

**Found by** a model testing the operator's tools.

**How it showed.** On a replica's machine, `setup witness --instance` chose the replica's HTTP port.

**Cause.** It looked only at witnesses.

**Fix.** It looks at the replica too.

**Cost.** None.

**Test.** `TestAWitnessTakesNoPortOfAReplica`.
