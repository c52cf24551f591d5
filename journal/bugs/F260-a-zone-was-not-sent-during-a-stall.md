# F260: `halden submit --zone` gave up after a second and a half, whatever its `--timeout`

**How it showed.** `TestRootZonesPassThrough` failed once, while a busy disk held the log up for 19 s. Its output was not kept, so that this was the cause is inferred.

**Cause.** A whole zone, and any dry run, begins by reading the published zone. The client library gives each server five tries. That was enough while replicas
answered from whatever they had, but since [F20](F20-a-cut-off-replica-answers-as-if-current.md) they say 503 until they are current, as in an election.

**Fix.** `halden submit` asks again until its `--timeout`, unless the log has stopped or forked.

**Cost.** With no replica to be had after the first answer, it fails later.

**Tests.** `TestAZoneIsReadOnceAReplicaIsCurrentAgain` failed after 1.5 s without the fix.

**Attack.** A second reader found nothing, by reading: both callers have the deadline of `--timeout`.
