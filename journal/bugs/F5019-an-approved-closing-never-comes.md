# F5019: an approved closing never comes, if only 70% run or most use `[keep]`

**Found by** two models, one following the pilot's guide and one testing the roster, in 0.8.0.

**How it shows.** Five of seven witnesses run, and approve a closing. The date passes, and no resolver has warned or let go. Or all ten run and approve, but eight have `[keep]`: the handover then waits for a third witness to fetch the history.

**Cause.** A closing is a line in the roster that never signs. It raises the threshold from five to six, and `roster close` counts listed witnesses, not running ones. The heirs of the history count that line as a witness that keeps everything.

**Still open.** No fix has been tried. `roster close` could refuse unless one more than the threshold are healthy, and the heirs could leave the closing line out.

**Tests.** The stories `a-closing-that-70-percent-approve-never-comes` and `a-closing-never-comes-if-most-witnesses-keep-less`.
