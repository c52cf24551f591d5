# F952: with the first roster gone, a rebuild needed the first statement

**How it showed.** A tester of the operator's tools replaced all the witnesses of the first roster, let the new ones prune, and rebuilt by the guide. The leader stayed at statement 0 for good (B23, D31).

**Cause.** It asked the later roster only for the statement after its own head. Nobody had that, so it never learned how long the log was, and never jumped.

**Fix.** It goes by the head in those witnesses' hellos. A distant one makes it ask for the handovers, which every node keeps.

**Cost.** None.

**Tests.** `TestARebuildNeedsNeitherTheFirstRosterNorTheFirstStatement` failed before.
