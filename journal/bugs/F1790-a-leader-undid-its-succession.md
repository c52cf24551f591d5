# F1790: a lossy leader undid its own succession, or put it off

**How it showed.** `a-lossy-leader-is-late` failed at seeds 396 and 447, with ticks of 4.2 and 3.2 s. Among 2,000 seeds, 2039 had one of 3.4 s too. No release had it.

**Causes.**

- 396: a leader that learnt of a successor stepped down, and stood again in the same millisecond. Its higher sub-ballot won, and it led for another second.
- 2039: it stepped down without a word. A standby that had been lucky with its beats followed it for 0.7 s more, until the successor had given up the hand-down for a claim.
- 447: no standby missed enough beats to shun it. It found itself slow, but waited to publish the statement that it had stamped, over links that lost half of their packets.

**Fix.** A leader that has a successor, and has lost 3 answers of 16 on its best link, resigns in its favour: it says so, and stands last for 5 s. And a slow leader finishes its statement only if its links are not lossy too.

**Tried.** When all replicas are busy alike, the old leader does well to stand again. So the rule without its condition made `TestBugBusyReplicasAreNeverLate` fail, at seed 178. All rows but the first have the rule on finishing, and none counts [F1791](F1791-an-heir-waits-for-a-lossy-replica.md).

| a leader that has a successor | lossy leader: seeds with a late tick | busy replicas: seeds of 4,000 with a gap of over 4 s |
| --- | --- | --: |
| steps down | 2 of 1,000 | 4 |
| steps down, and stands last | 1 of 2,000 | 11 |
| resigns | 0 of 3,000 | 8 |
| resigns if it is lossy, which is kept | 2 of 2,000 | 5 |

Such small counts hardly tell the rows apart. The last was kept because it ends both traced cases, and fails no seed of the tests.

**Tests.** `a-lossy-leader-is-late` fails without either rule. `a-lossy-leader-has-luck`, which is seed 2039, has come to pass through other changes, with 93 ms to spare. `a-lossy-leader-has-more-luck`, which is seed 4124, has come to pass too, as seed 5300 did when [F1844](F1844-a-leader-hashed-its-first-zone.md) moved its timing. So `TestALossyLeaderWithLuckyBeatsIsNotLate` writes the luck out.

**The rest.** With lucky beats, only keepalives show the loss. They came four times a second, and were counted by the gaps between them, so a standby that had given the leader up hid the loss by sending more.
They are now numbered, and go every 60 ms while a statement is overdue. That test had a gap of over 4 s in 20 of its 100 seeds, and now has none. The simulator's case, of one seed in a thousand, was played with only 205 seeds, of which none was late.
