# F189: after a rebuild from a surviving replica the log moves, but no change is taken

**How it showed.** `rebuild@10` at 19320a5, under load. Two disks were lost, and the authority was rebuilt. Statements came each second, but every new change at every replica got 503, "a majority of the replicas did not answer in time",
until the leader was restarted 24 s later (B23, D31). `by-hand changes-after-a-rebuild` shows the same for 45 s, with no end. It holds at 28af9af, so this came with the fixes of the write path.

**Cause.** F3's fix has the leader drop a request whose sender's log is behind the horizon. A new group counts its entries from 1, and the surviving replica kept the old group's index as its horizon, for up to ten minutes.

**Fix.** The horizon starts over when the index falls.

**Cost.** None.

**Tests.** `TestChangesGoOnAfterARebuildFromTheOneDiskThatIsLeft` fails without the fix. The first case now passes: `checker/promises/by-hand changes-after-a-rebuild`, which `checker/findings/` has as `no-change-after-a-rebuild`.
