# F240: an old disk split a group that had grown to two, or to four

**How it showed.** A sole replica got a second one, and a token was revoked safely on both. The first came back with its old disk while the second was cut off. It led alone without the revocation, and the two never joined again. From three to four it was the same, with one follower that lagged.

**Cause.** The fix of F8 let a restarted replica vote unless the silent ones were a majority of all that it knows of. But half of them can hold every other copy of a secured entry.

**Fix.** It and those in touch must be a majority (`mayBeLeftOut`).

**Cost.** A sole replica waits at its start if its log or `authorities` lists even one other that is silent. So does one of three, if another is down and a fourth is listed and silent. Its log names the ways out.

**Tests.** `TestADiskFromBeforeTheGroupGrewUndoesNoOrder` failed for both sizes before, and passes now.

**Attack.** A second reader restarted the leader, and all, of one to five replicas, also with one down and with the witnesses away: the log always went on within 3 s. The wait also meets a sole replica that is upgraded with an old list in `authorities`, which the guide to upgrades now says.
