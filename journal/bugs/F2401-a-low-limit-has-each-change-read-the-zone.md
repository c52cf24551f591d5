# F2401: under a low limit, each change read the whole zone

**Found by.** A model that attacked the fixes of the gate.

**How it showed.** In a zone of 400,000 hosts and 50 delegations, removals of hosts waited over 30 s. With `removal_percent = 0.01`, registrations waited 11 s. The fixes of [F2105](F2105-an-export-without-glue-passes.md) and [F2106](F2106-one-cut-hides-most-delegations.md) brought this.

**Cause.** The sample grew with the zone's names over the limit, without a bound.

**Fix.** A sample that shows no harm ends after 1,000 names, and 16 more for each name that could do harm. Delegations that lose their own glue are counted exactly again.

**Cost.** Small harm can be missed under such a limit: see F2106.

**Test.** `TestAHarmlessChangeIsQuickHoweverLowTheLimit`.
