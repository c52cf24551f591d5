# F425: nodes of an earlier build of version 6 could stop the log, and hold up orders

**How it showed.** In tests for siblings of [F420](F420-deposits-stalled-in-an-upgrade.md). Witnesses at 8fbd0fd claim version 6, and take neither drafts nor escrows.
With them, an upgraded leader published nothing while a replica was away, or after all had restarted, and confirmed no order. Nor did an upgraded replica confirm one behind a leader of that build.

**Cause.** Only nodes of version 5 were excused.

**Fix.** One flag in a hello says that a witness keeps deposits, drafts and escrows (`KeepsNothing` in `directory/entry.go`). A leader's build shows in the last fields of its keepalives (`RunsEarlier`).

**Cost.** None. As with version 5, those protections are whole only once all nodes are upgraded.

**Tests.** `TestWitnessesOfAnEarlierBuildHoldNothingUp` and `TestAnOrderDoesNotWaitForTheEscrowOfALeaderOfAnEarlierBuild` fail without the fix.

**Attack.** A second reader went through every use of the flag, and ran no test of it. It stands only for its own sender, once in each count, so it gives a liar nothing that a false receipt or silence would not.

**Today.** Those builds are no longer served, so the flags and their tests are gone. A mix of releases is held by `TestTheFirstClaimWaitsForWitnessesThatCanAnswerIt`, and with real processes by `TestTheSwitchFromVersion6LosesNothingAndWaitsForTheWitnesses`.
