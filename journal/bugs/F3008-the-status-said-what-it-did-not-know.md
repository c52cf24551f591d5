# F3008, F3012: a standby's old margin, a false alert, and a backlog that was "well"

**Found by** models running a pilot network.

| how it showed | cause | fix |
| --- | --- | --- |
| F3008. A standby showed a margin of +1 for most of a minute while the log stood still | A standby runs no rounds, and counts hellos of up to 50 s ago | Only the leader gives a margin, in `halden status`, the metrics and the page. A standby gives its count, with that age |
| F3012. A label on each replica made `HaldenNoLeader` fire | The rule grouped by every label but `instance` | It groups by `job` |
| With most changes unconfirmed, the status said "All is well" | It looked only at ticks, which changes do not hold up | It counts the changes that have waited over 3 s, less one batch. `HaldenChangesOverdue` fires if that lasts |

**Weighed.** A standby could ask the leader for the margin, as its page does. But `/status` would then wait 700 ms for a leader that has died, which is when it is needed.

**Cost.** Two authorities in one Prometheus need a job each.

**Tests.** `TestAnOutageCanBeSeen`, `TestAlertRules` and `TestTheStatusSaysWhenChangesFallBehind`.
