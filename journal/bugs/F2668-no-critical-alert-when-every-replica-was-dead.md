# F2668: no critical alert fired when every replica was dead

**Found by** a model testing the operator's tools.

**How it showed.** The log stood still, and Prometheus raised only `HaldenDown`, a warning.

**Cause.** The critical rules need series that a dead replica does not have.

**Fix.** `HaldenNoLeader` counts a target that is down, and was a replica within a week, as one that does not lead.

**Cost.** If all the replicas of a log are retired and stay among the targets, the alert fires for a week.

**Test.** The story "every replica dies" of `TestAlertRules`, which failed before.
