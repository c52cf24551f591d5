# F660: a valid token was told that it had been revoked

**How it showed.** A tester of the fixes found it with real processes. A change was on its way as its token was revoked and added again. Sent again under the same key with the new secret, it got a final 422.

**Cause.** The gate put a refusal in the log, and a refusal names the change and not the token.

**Fix.** The gate only passes over such a change. The replica that has the request sees the revocation in its own state, and says 503 with that reason. A repeat with the old secret then gets 401.

**Cost.** That one answer is "not known", where it was "refused".

**Tests.** `TestAChangeThatMetARevocationCanBeSentAgainWithANewSecret` failed before and passes now.
