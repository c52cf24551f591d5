# F965: changes of leader held up a handover of most witnesses

**How it showed.** A reader suspected it of [F910](F910-full-certificates-went-with-the-retired-witnesses.md)'s fix, and the simulated network showed it: while no term was long enough to deposit the last hour's full certificates, which takes three minutes, the handover never came.
The same reader suspected that a follower with a stale store could hold it up. That did not show, in five ways of making one.

**Cause.** A replica forgot what it had deposited when it stopped leading.

**Fix.** When it leads again, it goes on from what was confirmed, but from no later than its store was known to be whole.

**Cost.** None. Each replica still does it all by itself, and anew after a restart: so the handover comes once one has led for some three minutes in all.

**Tests.** `TestAHandoverInWhichNobodyStaysComesThoughLeadersKeepChanging` fails without the fix. `TestFollowersWithStaleStoresDoNotHoldUpAHandover` needed none.

**Attack.** With terms of 35 s, a tester saw the handover come after 325 s. With terms of 15 s it had not come after 470 s, when the run ended. Each term seems to lose some seconds to its start; that it never comes was not shown.

**Second fix.** The wait for history had no part in it. Each term first waited some ten seconds for its store to be whole, and then went over it twice, so a shorter term got nowhere.
A replica that has begun to deposit now goes on when it no longer leads. It notes each number that it has sent, and the handover needs every number up to 4 s before the head: the passes and the wait are gone.
With a change of leader every 6 s and 200 certificates, the handover comes within 18 s (`TestAHandoverInWhichNobodyStaysComesThoughNoTermLastsSixSeconds`). It costs the same traffic on each replica that has led since the approval.
