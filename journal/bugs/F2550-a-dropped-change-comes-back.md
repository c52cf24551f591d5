# F2550: a dropped change comes back, and undoes a later one

**Found by** a model checking a record of the core, by reading and then with processes. Release 2b0540e1 passes its script.

**How it showed.** Two changes to one name got 202 during an outage, and the leader died. Its successor had missed the second. It dropped the first, took the second, and then took the first after all.

**Cause.** A new leader joined the backlogs end to end, so it met a change twice. Since [F2007](F2007-an-inherited-change-undoes-a-later-one.md) a dropped change left no refusal that would have stopped the repeat. Nor did anything tell a later leader that it had been passed over.

**Fix.** A change that a leader has passed over is gone.

- Of each further backlog, a leader takes only what is known to follow all that it has. Changes after a gap in a feed are not inherited.
- A replica that is fed an inherited change forgets those before it.
- A leader that drops one says in its plan that only its own feed counts. That covers a later change which is already published.
- A change in an adopted draft that the plan lacks keeps out earlier ones to the same names, also if a backlog has it.

To remove repeats by their IDs would have mended only the first story. To drop all later changes to the same names would have undone [F2020](F2020-an-add-without-a-ttl-is-refused-after-a-fail-over.md).

**Cost.** If a leader dropped a change and died before it had judged the rest, those were dropped too: see [F2711](F2711-a-dropped-change-takes-later-ones-with-it.md). No format changes.

**Tests.** `TestADroppedChangeDoesNotComeBackFromAShorterBacklog`, `TestADroppedChangeDoesNotComeBackUnderALaterLeader` and `TestADroppedChangeDoesNotFollowAnAdoptedDraft`. The rule on gaps comes from reading, and `TestAChangeAfterAGapIsNotInherited` holds it without a network.

**Not covered.** The third rule is off while a leader imports what version 5 acknowledged, which must stay to be found. That has not been played.
