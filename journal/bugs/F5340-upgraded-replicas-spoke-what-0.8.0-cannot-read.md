# F5340 to F5342: upgraded replicas sent what 0.8.0 cannot read

**Found by** a model testing upgrades. No release has it.

**How it showed.** The replicas were upgraded before the witnesses of 0.8.0.

- F5340: no order was confirmed, and the witnesses shut the leader out for a malformed `Escrow`.
- F5341: about five changes a second were published, and no large batch, since the witnesses could not unpack the stream.
- F5342: with over 100 witnesses, they took the leader's drafts for malformed.

**Cause.** The work after 0.8.0 treated version 8 of the protocol as unreleased. It added forms under that version, changed the fields of `Lodge`, and rewrote their lines in `frozen.txt`. CI upgraded only from 0.7.1.

**Fix.** Those forms belong to version 9, and this release speaks 7 to 9. `Lodge` has its released fields again, with the new ones behind them. A leader of 0.8.0 that asks an upgraded witness for a key gets a plain answer, and so sends its drafts to that witness directly.
The version in use rises straight to the one that has been possible for 5 s, so a restart takes no longer to reach it. CI upgrades from both 0.8.0 and 0.7.1.

**Cost.** While a network mixes 0.8.0 with this release, drafts go directly and not by the relays. So the leader sends more, and a quiet zone's changes take up to 200 ms longer.

**Test.** `TestUpgradedReplicasWorkWithWitnessesOfVersion8`, `TestAnUpgradeNodeByNodeAndARollbackLoseNothing`, `TestReleasedMessagesOnlyGrowAtTheEnd` and `lab/upgrade/run`.
