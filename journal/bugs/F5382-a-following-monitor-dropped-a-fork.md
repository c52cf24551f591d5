# F5382: a following monitor found a fork, and dropped the proof

**Found by** a model testing the fixes for owners.

**How it shows.** A server shows a rival log for a moment between two passes. The monitor has both certificates, prints nothing, and exits with 0.

**Cause.** Between passes every error was dropped, on the belief that the pass would meet it again. No server need show a fork twice.

**Fix.** A fork is reported and delivered wherever it is met: while following, in a light monitor's lookups, while making a proof, and while comparing the DNS. It costs nothing.

**Tests.** `TestAForkIsReportedWhileFollowing`.
