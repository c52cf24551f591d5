# F5019: an approved closing never comes, if only 70% run or most use `[keep]`

**Found by** two models, one following the pilot's guide and one testing the roster, in 0.8.0.

**How it shows.** Five of seven witnesses run, and approve a closing. The date passes, and no resolver has warned or let go. Or all ten run and approve, but eight have `[keep]`: the handover then waits for a third witness to fetch the history.

**Cause.** A closing is a line in the roster that never signs. It raises the threshold from five to six, and `roster close` counts listed witnesses, not running ones. The heirs of the history count that line as a witness that keeps everything.

**Fix.** The closing line no longer counts among those who must fetch the history. `roster close` refuses unless one more than the threshold are healthy, and says to bring the others back or to drop them.

**Cost.** A closing cannot be proposed while witnesses are briefly away. If one goes after the proposal, the handover waits for it as any other does, and `halden status` says so. That wait is right: too few could sign under the closing roster, so it would stop the log before any resolver had the date.

**Tests.** `TestAHandoverDoesNotWaitForTheClosingLineToFetchTheHistory` and `TestAClosingIsRefusedUnlessItCouldTakeOffice`. Both stories are right.
