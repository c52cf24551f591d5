# F292: refusals pile up in a replica's memory for as long as an outage lasts

**How it showed.** With the witnesses away, 300,000 wrong changes were sent in three minutes, and the replica remembered 299,901 refusals. It forgets none by age either.

**Cause.** Since F191 a refusal is kept for 60 statements beyond the limits of ten minutes and 65,536. In an outage there are no statements, and the gate goes on refusing.

**Tried.** Nothing was built. To forget them sooner could undo F191. To answer 429 above some number would shut out good changes too, until a minute after the outage.

**Tests.** `TestBugRefusalsDoNotPileUpThroughAnOutage` is expected to fail.

**Still open.** While the witnesses are away, every refused change stays in each replica's memory, up to a kilobyte each. A holder of a token who sends 2,000 wrong changes a second through a long outage can so use up that memory. Limit the rate of requests at your proxy.
