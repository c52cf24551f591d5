# F281: a good server was dropped between two handovers, and a retired roster passed

**How it showed.** One server had a fresh head from before three handovers. A good one took 3 s for each answer. Roster 2 of 4 was said to be in office. The same happened when the good server failed after it had shown a handover.

**Cause.** A try ends after 10 s without 64 KB, and handovers with small rosters are fewer bytes than that. The other head then won, and was still taken as fresh, though the client had verified a later statement.

**Fix.** Each handover that is followed counts as progress. A head below a certified handover is an error, even with `--stopped`.

**Cost.** None.

**Tests.** `TestASlowServerThatShowsAHandoverIsWaitedFor` fails without the first rule, and `TestAHeadBelowAKnownHandoverIsNotFresh` without the second. The first has 1.5 s for each answer: at 3 s one handover
takes over 10 s, and the first case now ends with an error instead of the wrong roster.

**Attack.** A second reader found, by reading, that `--stopped` was believed even against a handover that the client had seen. `TestALogIsNotBelievedToHaveStoppedBeforeAKnownHandover` failed before that was mended.
