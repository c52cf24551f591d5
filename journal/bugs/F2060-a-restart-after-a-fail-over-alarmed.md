# F2060: a restart after a fail-over alarmed for good

**Found by** a model testing a registry's work.

**How it showed.** Two signers were in step, and the replicas followed the second. One restarted, and refused each version of the first.

**Cause.** A replica moved only to a serial above the highest.

**Fix.** A replica that has refused every version since its start for its serial tries the other server once, if that has the published serial.

**Cost.** The alarm lasts for the first 5 s.

**Test.** `TestAReplicaThatRestartsAfterAFailOverFindsThePublishedSigner`.
