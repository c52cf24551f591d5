# F31: under a policy, the past passed as fresh

**How it showed.** A threshold stamped an old statement anew, without the witness that the policy demands. A lookup called a zone of 30 days 0 s old, the resolver
was ready, and the monitor said "checked".

**Cause.** One time had two meanings. A later certificate shows by when a statement had been made, and was also taken for when it was the newest. Taking the
earlier of two times did not help, since both can be fresh. The same held without a policy for all but the last of a run of statements, and for a head from a retired roster.

**Fix.** `Entry.AsOf` is the one time by which freshness is judged. It comes only from a certificate of that very statement which meets the policy, and not from a
roster whose successor has published. A follower's statement without one is as fresh as the one before. Every certificate that the client returns meets the policy.
The monitor replays up to the mark, not just to the servers' heads, and needs a fresh statement on the way.

**Cost.** `halden follow` marks as old the statements that it catches up on, until one has a fresh certificate of its own. A resolver that catches up is fresh only from the end of a run.

**Tests.** `TestBugPolicyTakesARestampedHandoverAsFresh` and `TestBugAResolverWithAPolicyCallsThePastFresh`, the first cases, failed before and pass now. The case of
`TestBugAMonitorWithAPolicyIsToldThatAllIsWell` had been closed already, but not its siblings: both cases of `TestAnOldHeadStampedAfreshIsNotAllWell` failed without the fix.
`TestALaterCertificateMakesNothingFresh` holds the rule for runs.

**Attack.** A second reader followed every source of `AsOf` through handovers, runs and statements from before the pinned roster, and found nothing. The tests of freshness
passed without the rule for later certificates and retired rosters, so `TestWhatTheClientKnowsToBePastIsNotFresh` now holds it.
