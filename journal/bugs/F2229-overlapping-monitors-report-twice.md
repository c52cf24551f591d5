# F2229: two runs of a monitor reported one change twice

**Found by** a model testing the clients and connectors.

**How it showed.** Cron started a run while the last one waited for a slow server.

**Cause.** The place was locked only to be saved.

**Fix.** The command holds a lock on its state for as long as it runs, as `halden follow` does. A second run waits 3 s, and then exits with 1.

**Cost.** To add a name, a monitor with `--every` must be stopped first.

**Tests.** `TestOverlappingMonitorsReportAChangeOnce`, which failed before.
