# F2096: `token add` revived a secret that was revoked on another machine

**Found by** a model testing the operator's tools.

**How it showed.** A token was added on one machine, revoked on another, and added again on the first. The revoked secret worked again.

**Cause.** The command took any `NAME.token` that it found, and `token revoke` deletes that only where it runs.

**Fix.** If the name is among the revoked, or that list is full, and the file is no valid token's, the file is renamed and a new secret made. A caller of the API who posts a hash still gets that hash.

**Cost.** With a file there, the command asks up to two more questions. A secret that was put there on purpose, for a name that was revoked, is set aside too.

**Tests.** `TestTokenAddDoesNotReviveASecretThatWasRevokedElsewhere`.

**Still open.** `POST /tokens` takes the hash of a revoked secret, which is then valid again: the orders keep only the names of revoked tokens. Make a new secret for each token. `TestBugTheAPIRevivesARevokedSecret` shows it.
