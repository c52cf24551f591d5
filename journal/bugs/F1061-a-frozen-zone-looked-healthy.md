# F1061: a zone that had lost its primary looked healthy

**How it showed.** The TSIG secret was changed on the primary alone. The log went on with the old zone, and the status, the metrics and the doctor all said that all was well.

**Cause.** The follower only wrote to the replica's log.

**Fix.** It keeps the time since which no look has found the log current, and the cause. So a transfer that hangs counts as well as one that fails. Those are in `/status`, `halden status`, the doctor, the status page, the metrics and two alerts.
Anyone may read the status, so the primary's address, the key's name and the records of a refused version stay in the log. `/readyz` is as it was: to fail it would take every replica from its readers at once.

**Cost.** None. A primary that is lost shows at the next look, within 30 s.

**Tests.** `TestEveryCauseOfFallingBehindShows`, `TestATransferThatHangsShows` and `TestALostPrimaryShowsEverywhereButIsNotGivenAway`.
