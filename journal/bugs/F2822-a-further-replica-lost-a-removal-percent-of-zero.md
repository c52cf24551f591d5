# F2822: a further replica lost `removal_percent = 0`

**Found by** a model testing the operator's tools.

**How it showed.** A replica allowed no removals. A second was made with `halden setup export` and `halden setup replica`. After a fail-over it published the removal of 16 delegations of 200, which the first had refused.

**Cause.** `setup replica` decoded the configuration by itself. So it did not tell a 0 from an absent setting, and wrote none, which means 10%.

**Fix.** One function decodes a configuration for nodes and for `setup`, and a 0 is written as it was read.

**Cost.** None.

**Test.** `TestAFurtherReplicaAllowsNoRemovalsIfTheOriginalDoes`.
