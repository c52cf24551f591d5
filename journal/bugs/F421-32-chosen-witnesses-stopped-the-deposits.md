# F421: 32 chosen witnesses could stop all full certificates

**How it showed.** In a test against the fix of [F183](F183-full-certificates-go-with-the-replicas-disks.md), with 35 of 140 witnesses dead.

**Cause.** The panel of 64 followed from the roster's id. Whoever silenced 32 of them stopped full certificates, and clients whose policy needs them, until the next handover. Whoever owned 33 could feign every deposit.

**Fix.** The leader draws the panel by chance, and draws again if it completes no deposit in 2 s. A search therefore asks the whole roster. A witness that gives one forgery is not believed again under that roster.

**Cost.** In the simulator, with 2,000 witnesses of which 500 are dead and two fail-overs, the leader sent 990 messages a statement instead of 922. The slowest ticks took 992 ms instead of 988, and the slowest full certificates 9.4 s instead of 8.9.
500 forgers can delay a leader's searches by 10 s in all. With time, any witness may have the 2.5 MB of `deposits.*`. An enemy who watches the leader's packets still learns the panel.

**Tests.** `TestAChosenQuarterCannotStallTheDeposits` fails without the fix.

**Attack.** A second reader found [F490](F490-a-slow-panel-was-replaced-for-ever.md) and [F491](F491-a-search-did-not-outlast-a-handover.md). With 100 forgers among 400 witnesses, the full certificate that a dead leader had left open came after 8.2 s instead of 8.1.
