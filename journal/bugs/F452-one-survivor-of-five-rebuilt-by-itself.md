# F452: one survivor of five rebuilt by itself, and stamped a second statement

**How it showed.** One replica of five was paused, and the other four started with their disks not mounted. It founded the group anew, and a minute later stamped a second statement at a number whose signers were silent.
An operator would have mounted the disks.

**Cause.** The fix of [F271](F271-two-lost-disks-wait-for-an-operator.md) took one sound replica to hold all that is secured. That is so of three, but four of five secure an entry.

**Fix.** It takes more sound voters than may lack a secured entry: one of two or three, and two of four or five (`securedSurvives` in `consensus/members.go`).

**Cost.** With fewer, the replicas ask for `--rebuild`, as they did before.

**Tests.** `TestOneSurvivorOfFiveAdoptsWhatTheOthersHaveStamped` failed before and passes now.

**With [one consensus](../one-consensus.md).** One survivor does go on, and the test holds that it adopts what the others have stamped.
