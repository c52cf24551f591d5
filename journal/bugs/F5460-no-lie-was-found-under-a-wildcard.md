# F5460: `check` found no lie about a name under a wildcard

**Found by** a model reading the code.

**How it shows.** In a zone that is unsigned or uses opt-out, `halden check` exited with 1 for a name that a wildcard answers, whatever the servers said.

**Cause.** A proof cannot show that no name lies below another, so the log's answer is undecided, and nothing was compared.

**Fix.** The true answer is either empty or that of the nearest wildcard. Any other is now a difference.

**Second fix.** If the servers give one of those two answers, `halden check` fetches the whole zone, which decides it. The command exits with 0 if the answer is that zone's. Otherwise it says which records differ, and exits with 1, since it has no proof to save.

**Cost.** The whole zone, as for `--sample`, and only for such a name. A monitor asks every minute, so it does not fetch it, and takes either answer.

**Tests.** `TestALieAboutANameUnderAWildcardIsFound` and `TestTheWholeZoneDecidesWhetherAWildcardApplies`.
