# F2340: four fault tests were lost

**Found by** a model checking the fixes.

**How it showed.** They were in no file after the fix of F2007.

**Cause.** The fix's author wrote its tests to a file whose name was taken.

**Fix.** The file is back unchanged, and its tests pass. The new tests have a file of their own.

**Cost.** None.

**Test.** `TestWaitingChangesOutlastManyHandDownsInARow`, and the three beside it.
