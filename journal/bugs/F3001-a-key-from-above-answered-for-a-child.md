# F3001, F3002: a key from above answered for a child, and an Unbound kept another root

**Found by** a model testing the last hop.

**How it showed.** Whoever had the registry's key or the root's, and was on the path to a signed child's servers, answered for that child. Unbound and BIND set AD, `/readyz` succeeded, and the log showed nothing (F3001).
An Unbound that already had an `auth-zone` for the root joined it with Halden's, and served a root that no witness had seen (F3002).

**Cause.** Halden gave the resolver the cosigned zone, and did not see what else the resolver heard.

**Fix.** `halden setup resolver` [installs the guard](../setting-the-guard-up.md), and `/readyz` fails without it. The guard refuses the transfer of another root. A copy in a file sends no packet, and `/readyz` then fails.

**Tests.** `TestAfterSetupNoKeyFromAboveAnswersForAChild`, in which the lie works before `setup`, and `TestTheRootServersHaveNoSayInACosignedRoot`.
