# F2096: `token add` revived a secret that was revoked on another machine

**Found by** a model testing the operator's tools.

**How it showed.** A token was added on one machine, revoked on another, and added again on the first. The revoked secret worked again.

**Cause.** The command took any `NAME.token` that it found, and `token revoke` deletes that only where it runs.

**Fix.** If the name is among the revoked, or that list is full, and the file is no valid token's, the file is renamed and a new secret made.
The orders keep half of the hash of each of the last 100,000 revoked secrets, and the API refuses those with 409.

**Cost.** With a file there, the command asks up to two more questions. A secret that was put there on purpose, for a name that was revoked, is set aside too.
To change a token's rights now takes a new secret.

**Tests.** `TestTokenAddDoesNotReviveASecretThatWasRevokedElsewhere` and `TestTheAPIRefusesARevokedSecret`.

**Tried** for the rest. While the orders have more revoked names than hashes, those names are refused. That passes the open test. But the same secret passes under another name, and a new secret is refused under the old one, as the guide has it added.
And versions 5 and 6 kept not even the names.

**The rest** was a secret that an earlier release had revoked, and of which it kept no hash. We wrongly held that nothing could tell it from a new one. Now every new secret begins with `halden2-`, and the request shows it.
A log that an earlier release began takes no other new token. A log that this release begins has every hash, and takes any secret.

To store new secrets under another hash was weighed. It keeps the secret out of the request, but replicas of the last release would refuse such a token, during an upgrade or after going back.

**Its cost.** On an upgraded log, an earlier release's `token add` is refused, and so is a secret of the operator's own that lacks the prefix. Tokens that are valid stay so.

**Its test.** `TestTheFoldersOfAnEarlierCommitOpenWithNothingLost`, with the real programs of four releases.
