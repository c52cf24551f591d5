# F965: changes of leader held up a handover of most witnesses

**How it showed.** A reader suspected it of [F910](F910-full-certificates-went-with-the-retired-witnesses.md)'s fix, and the simulated network showed it: while no term was long enough to deposit the last hour's full certificates, which takes three minutes, the handover never came.
The same reader suspected that a follower with a stale store could hold it up. That did not show, in five ways of making one.

**Cause.** A replica forgot what it had deposited when it stopped leading.

**Fix.** When it leads again, it goes on from what was confirmed, but from no later than its store was known to be whole.

**Cost.** None. Each replica still does it all by itself, and anew after a restart: so the handover comes once one has led for some three minutes in all.

**Tests.** `TestAHandoverInWhichNobodyStaysComesThoughLeadersKeepChanging` fails without the fix. `TestFollowersWithStaleStoresDoNotHoldUpAHandover` needed none.

**Attack.** With terms of 35 s, a tester saw the handover come after 325 s. With terms of 15 s it had not come after 470 s, when the run ended. Each term seems to lose some seconds to its start; that it never comes was not shown.
