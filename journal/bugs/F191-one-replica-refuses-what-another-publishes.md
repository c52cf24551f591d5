# F191: one replica refused a request that another published

**How it showed.** A refused change was sent again after two minutes, with copies to two replicas. One said that it never would be published, and the leader, which had started from a compacted log since, published it.
Also, a copy that was sent while the refusal was on its way to the client passed, if it came in the last seconds of the ten minutes.

**Cause.** Each replica told a refusal for exactly as long as it remembered it, and they forget at different moments.

**Fix.** A refusal is told for 40 s, by a replica that is current. It binds every copy that was *sent* within 60 statements of it, however late that comes, and every replica knows those. Later ones are judged anew (`authority/refusals.go`).

**Cost.** A repeat between 40 s and a minute after the refusal gets 503 until the minute is over. In return `halden` can try the same key again after one minute, not ten.

**Tests.** `TestTwoReplicasDoNotRefuseAndPublishTheSameRequest` and `TestACopyThatCrossedTheRefusalComesToNothing` fail without the fix.

**Attack.** A second reader found two faults in an outage of the witnesses: F290 and F292. A third found one in a flood of refusals: F431.
