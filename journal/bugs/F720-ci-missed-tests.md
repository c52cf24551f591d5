# F720: CI missed some tests without saying so

**How it showed.** By reading `.ci/run`. `TestAnswersThatLiarsHoldBackDoNotFillTheLink` failed at 39cba5d, and CI passed. [F330](F330-lodging-in-the-worst-round.md) and [F453](F453-a-lossy-leader-is-now-and-then-late.md) were open, and CI ran no test of either.

**Cause.** CI chose the tests of 2,000 witnesses by words in their names, and four had none of those. Nothing compared the open bugs with the tests. And `TestDiscardFreesBlocksAndKeepsTheRest` skipped itself on a file system that cannot free blocks, also in CI.

**Fix.** CI runs the tests that `lab/sim/testdata/large-tests` names, and a test that heeds `-large` fails in every run unless it is on that list. `TestCIShowsEveryOpenBug` demands a test that CI expects to fail for each open page here.
F330 and F453 have such cases, which chance does not tip, and CI now plays two more of [F130](F130-restored-disks-stop-the-log.md)'s. The test of `Discard` ends with `prereq.Missing`.

Every other skip is for `-short`, for another operating system, or for a flag or a variable. Of those, CI leaves out `TestACrowdGoesThroughEveryChangeUnderLoad`, which judges time with real processes, and `TestPlayFickleWitness`, which is part of a script.

**Cost.** Five more runs of 2,000 witnesses beside the others, and up to 16 GB for them all.

**Tests.** Those rules are tests. `TestCIShowsEveryOpenBug` names F330 and F453 without their new cases.
