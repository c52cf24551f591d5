# F2290: a repeat in an old log made the import lose a waiting change

**Found by** the author of the fix for [F2013](F2013-an-import-dropped-orders-after-a-handover.md), by comparing the import with version 5's code.

**How it showed.** Only in a test, with a log written by hand. It has a late copy of a change that was already published. The import then lost one acknowledged change that still waited.

**Cause.** A statement's entry names its changes by their places. Versions 5 and 6 gave no place to a repeat of any of the last 65,536 changes. The import knew only the waiting ones, so all later places were off by one.

**Fix.** It remembers the same changes as the old release did.

**Cost.** About 3 MB during the import.

**Test.** `TestARepeatOfAPublishedChangeShiftsNoOther`.
