# F1790: a lossy leader undid its own succession, or put it off

**How it showed.** `a-lossy-leader-is-late` failed at seeds 396 and 447, with ticks of 4.2 and 3.2 s. Among 2,000 seeds, 2039 had one of 3.4 s too. No release had it.

**Causes.**

- 396: a leader that learnt of a successor stepped down, and stood again in the same millisecond. Its higher sub-ballot won, and it led for another second.
- 2039: it stepped down without a word. A standby that had been lucky with its beats followed it for 0.7 s more, until the successor had given up the hand-down for a claim.
- 447: no standby missed enough beats to shun it. It found itself slow, but waited to publish the statement that it had stamped, over links that lost half of their packets.

**Fix.** A leader that has a successor resigns in its favour, as for any other reason: it says so, and stands last for 5 s. And a slow leader finishes its statement only if its links are not lossy too.
Of seeds 88 to 2,087, standing last left three with a late tick, not finishing two, and saying so one. The median seed's worst tick is 1,341 ms throughout.

**Tests.** `a-lossy-leader-is-late` fails without standing last, and without the rule on finishing. Seed 2039 is not among its seeds.
