# F195: after a rebuild from the one disk that was left, no change was taken for minutes

**How it showed.** In a write storm the ticks went on after a rebuild, and every change timed out.

**Cause.** F3's fix has the leader drop a request whose sender's log is behind the horizon. A new group counts its entries from 1, and the surviving replica kept the old group's index as its horizon, for up to ten minutes.

**Fix.** The horizon starts over when the index falls.

**Cost.** None.

**Tests.** `TestChangesGoOnAfterARebuildFromTheOneDiskThatIsLeft` fails without the fix.
