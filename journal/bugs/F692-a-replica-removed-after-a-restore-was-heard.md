# F692: a replica that was removed after a restore passed for one that was added back

**How it showed.** A tester of [F582](F582-an-old-disk-never-heard-one-that-was-added-back.md)'s fix restored two replicas from before the group was founded anew, and removed the third, which was down. It booted later, while there was no leader.
It was heard, the others dropped their logs for its group, and it led until the escrow brought its removal back.

**Cause.** F582 took a higher group, or more entries, to show that a replica had been added back. A replica that a restore has left behind has those too.

**Fix.** Its log must be one that can have come after the hearer's: of a group that was founded after the hearer's last statement or, in the same group, of no earlier term. A blank log shows nothing (`AheadWithOthers` in `consensus/stale.go`).

**Cost.** The rule goes by clocks, as groups' numbers and the terms after a restore do. An old disk does not hear a replica that was added back in a group whose founder's clock was behind that disk's last statement. It then has to be emptied.

**Tests.** `TestAReplicaThatWasRemovedAfterARestoreIsNotTakenForAddedBack` failed before and passes now. The thief in `TestAThiefThatClaimsToHaveBeenAddedBackIsNotHeard` now claims a late term too, so that it is still the key that stops him.

**Attack.** A second reader would not rest this on clocks and terms alone. The replica must now also be in `authorities`, which the guide says to bring up to date after a removal: `TestAThiefThatClaimsToHaveBeenAddedBackIsNotHeard` fails without that.

**With [one consensus](../one-consensus.md).** The removed replica is asked for the key. The tests hold that it stays removed, and that a thief without the key is not heard.
