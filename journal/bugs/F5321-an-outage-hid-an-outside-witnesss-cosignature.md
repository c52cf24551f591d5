# F5321: an outage hid an outside witness's last cosignature

**Found by** a model testing the clients. Release 0.8.0 has it.

**How it showed.** The replicas went down. A resolver whose policy names a C2SP witness never got the last statement, though that witness had cosigned it. A light one failed for every name.

**Cause.** An archive added such lines only to full certificates, and the last statement before an outage has none.

**Fix.** The archive adds them to `/checkpoint` too. A client takes that certificate for the head, if it meets the policy.

**Test.** `TestTheCheckpointHasTheOutsideWitnessesLines` and `TestTheCheckpointMayVouchForItsOwnStatement`.
