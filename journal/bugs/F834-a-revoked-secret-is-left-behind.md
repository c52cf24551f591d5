# F834: `token revoke` could leave the secret behind, for `token add` to bring back

**How it showed.** In the check of the promises, a revocation had an unknown outcome, and was repeated. `NAME.token` stayed, and `halden token add NAME` would have used the revoked secret again.

**Cause.** The file was deleted only after an answer, and only if its hash was listed. At the repeat it no longer was.

**Fix.** The file goes before the order is sent.

**Cost.** A revocation that fails has deleted that copy too.

**Tests.** `TestARevocationWithAnUnknownOutcomeLeavesNoSecretToBeAddedAgain` fails without the fix.
