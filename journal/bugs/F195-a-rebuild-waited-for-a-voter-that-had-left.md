# F195: a second rebuild never began

**How it showed.** In write storms, old disks from before a rebuild came back while the rebuilt group was lost too. No replica led or founded a group, with `--rebuild` or without.

**Cause.** One of the old disks had heard of the new group, and given up its log for it. The replica with the one log that was left still counted it as a living voter, and so waited for an election.

**Fix.** A voter that has entered a later group counts as gone (`beyondRepair`).

A sibling: two old disks waited for ever for a new one that had a better log, and no vote. They now wait 10 s for a life that their log does not list as a voter (`maySupport`).

**Cost.** None.

**Tests.** `TestTheLogGoesOnThroughThreeRoundsOfLostAndOldDisks` fails without the fix, as does `TestTwoOldDisksDoNotWaitForEverForAReplicaThatIsOfNoSet`. The storms that showed it passed with it.

**With [one consensus](../one-consensus.md).** No replica has a vote. The tests play the same losses, without `--rebuild`.
