# F2200: the log ran ahead of the clock, and a cut-off node denied a confirmed statement

**Found by** a model checking its record of clients' requests.

**How it showed.** A replica without the newest plan took over. A witness that had been deaf for under 2.5 s said 404 of a statement that a receipt had named.

**Cause.** A node without news allows for one statement a tick. The new leader stamped the drafts that it adopted at once, and then served the present tick anew.

**Fix.** Without a plan, a leader takes the last statement for that of the latest tick that it can have: one tick for each since the head's certificate, and no further than a draft can be ahead. It stamps it no sooner.

**Cost.** After such a change of leader, the last adopted draft may wait 400 ms, and new changes wait for the next tick.

**Tests.** `TestALeaderWithoutThePlanServesNoTickTwice`.
