# F4: a change that was sent again was published twice

**How it showed.** In a busy zone a repeat under the same key was published again after 37 s, and undid a later change. So it was after a rebuild, beyond 1,024 statements.

**Cause.** The replicated state remembers 65,536 keys, which is a count and not a time.

**Fix.** Each replica also keeps the keys of the last 600 statements that the state has let go, and reads them back from its ledger after a restart. Until it has, its gate is closed, and it does not lead if another can. 600 is what every node keeps, so the ten minutes hold across a rebuild, which now reads back an hour where that can be had.

**Cost.** At 2,000 changes a second, ten minutes are 1.2 million keys: by their size, about 130 MB at each replica. After all replicas of so busy a zone restart, changes wait until 600 statements have been read. A sender that gives only a key and repeats it after over ten minutes *and* over 65,536 other changes still has it made again: that is the stated time.

**Tests.** `TestBugARepeatIsPublishedTwiceInABusyZone`, `TestBugARepeatedChangeIsPublishedTwiceAfterAMinute`, `TestAKeyOfABusyZoneOutlastsARestartAndARebuild`; by hand, `rebuild`.

**Attack.** `TestAKeyOfABusyZoneOutlastsARestartAndARebuild` fails without the longer memory. No write storm repeated a change within the stated ten minutes, but they do not reach 65,536 changes.
