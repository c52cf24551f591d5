# F5460: `check` found no lie about a name under a wildcard

**Found by** a model reading the code.

**How it shows.** In a zone that is unsigned or uses opt-out, `halden check` exited with 1 for a name that a wildcard answers, whatever the servers said.

**Cause.** A proof cannot show that no name lies below another, so the log's answer is undecided, and nothing was compared.

**Fix.** The true answer is either empty or that of the nearest wildcard. Any other is now a difference.

**Still open.** If the servers give one of those two answers, the command says that the name cannot be compared, and exits with 1. Only a whole copy could decide it.

**Tests.** `TestALieAboutANameUnderAWildcardIsFound`. `TestBugATrueAnswerUnderAWildcardCannotBeCompared` is expected to fail.
