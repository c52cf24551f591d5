# F1480: a repeated revocation never succeeded

**How it showed.** `token revoke` and `replica remove` said "Repeat the command until it succeeds". Every repeat then exited with 1, because the name was no longer listed.

**Cause.** The command could not tell a name that had been revoked from one that was misspelt, and to succeed for a misspelt one would leave a token in use.

**Fix.** The orders keep the last 1,000 revoked names, and as many removed addresses. For a name that is not listed, the command gives the order and then looks there. `DELETE` answers as before.

**Tests.** `TestARepeatedOrderSucceedsAndAMisspeltOneDoesNot`.
