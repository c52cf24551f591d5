# F906: `token revoke` left the token's file if no replica answered

**How it showed.** The check of the promises found it (D140). After a revocation from elsewhere, `token add` in that folder would have used the old secret again.

**Cause.** The command first lists the tokens, to be sure that the file is that token's, and gave up there.

**Fix.** It then renames the file, unless that holds the main token.

**Cost.** None.

**Tests.** `TestScripts/revoke` and `token-files` in the check failed before and pass now.
