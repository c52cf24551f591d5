# F271: when two replicas of three have lost their disks, the log waits for an operator

**How it showed.** `by-hand rebuild`, in every check since 8b69e1c. Two replicas come back with empty disks. The third is sound and all witnesses are there, but nothing is published
until all three are started with `--rebuild` (B23). Nothing that was confirmed is lost.

**Cause.** A replica with an empty disk has no vote until a leader gives it one, and one voter of three elects no leader. To found the group anew took an operator's word.

**Fix.** The replica with the best log does it by itself, if that can lose no confirmed order and no other group can be running (`considerFounding`). Every listed replica must be in touch, and for 3 s none may know of any other.
And it must have caught up since it started, so that its disk is not an old one, and be in no doubt. Of four or five, two must be as sound. The leader then waits a minute for silent witnesses, as in any rebuild.
If the lost disks were only not mounted and come back, they leave the election to the newer group.

**Cost.** A number in keepalives. What is left of F18 in a rebuild can now happen without an operator's word.

**Tests.** `TestTheLogGoesOnByItselfFromAReplicaThatIsSound` and `two-lost-disks-wait-for-an-operator` in `checker/findings/` failed before and pass now. Each condition has a test in `refound_test.go`.

**Attack.** A second reader found that one survivor of five was taken for enough ([F452](F452-one-survivor-of-five-rebuilt-by-itself.md)). If the unmounted disks come back and go on while the survivor sleeps, and it wakes just as both restart,
its log wins: changes that were only waiting are lost, and nothing that was confirmed (`TestASurvivorThatSleptUndoesNothingConfirmed`). 300 storms of lost and old disks, with `--rebuild` only at the end, kept every answer.
Two earlier ones that stalled were waits that the logs named: four of five disks were harmed, and an empty group was newer than the survivor's. The survivor counts as serving meanwhile, but gives no head and confirms nothing without a leader.
`TestLostAndOldDisksGoOnFromTheWitnessesWithinFiveSeconds` now restarts the survivor, and so still tests the wait.

**With [one consensus](../one-consensus.md).** What was left has ended: the log had still waited if all disks were lost, or the survivors had restarted. Any replica now claims the lead from the witnesses. `TestBugTheLogGoesOnByItselfFromAReplicaThatWasRestarted` passes, and `TestLostAndOldDisksGoOnFromTheWitnessesWithinFiveSeconds` holds the time, with one replica and with three.
