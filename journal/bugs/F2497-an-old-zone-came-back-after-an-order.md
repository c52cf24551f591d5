# F2497: an old zone came back after `halden serial`

**Found by** a model testing the DNS connectors.

**How it showed.** One of two servers had begun anew, and the other's old zone replaced the confirmed one: after an edit and a rollback by one serial, after `halden serial 0` while the old standby was followed, and when an old signer went from 500 to 501.

**Cause.** Five fixes had each added a sign that a server is not old: its serial changes, is the very next, is nearer than the other's, or is the followed server's. An old server can show each of them.

**Fix.** One rule, in `internal/dns/primary/doubt.go`. A server is believed once it has been seen at or below the highest serial. Until then only the version that the order asks for is published: a zone that both servers have, or the serial that it [names](F2225-a-lowered-serial-never-moved-to-the-standby.md), unless the order fits the other server too.

To let the nearer server win was weighed, and not built. A primary that is stuck at 9 is nearer than a standby that went back to 8 and has reached 10.

**Cost.** A server that began anew, but moved on before a replica saw it at the order's serial, is held back with an alarm. That can be so if it was down, is busy, or all replicas restarted while the other server was still old. The same zone at both servers releases it. So does a second order, with its present serial or a higher one, and then a version above that. Five older tests expected such a version to go out unaided, and now take that step. A change of the other server's serial costs one read of the order. For what was left, see [F2498](F2498-an-old-zone-among-the-new-serials.md) and [F2499](F2499-a-primary-that-moved-on-is-held-back.md).

**Tests.** `TestNoOldZoneComesBackAfterAnOrder`, `TestAVersionRightAfterTheOrderIsNotHeldBack` and `TestRandomHistoriesOfTwoServers`. The last also found that a first draft let an order name a second version.

**A hole in the fix.** A model testing it let the old server sign on, past the replaced serial. A restart, or the second order that the alarm advises, then ended the doubt, and the old zone was published. The rule had an exception for serials that had caught up, which is now gone, at the price of [F2366](F2366-a-restart-holds-back-the-standbys-version.md). `TestADoubtOutlastsARestartAndASecondOrder` plays it.

[A rule that goes by records](../which-server-to-believe.md) has since replaced this one.
