# F1252: a forwarder's SERVFAIL passed for Unbound's

**How it showed.** A view of BIND sent every question to a forwarder that failed for names below `_halden`, and `/readyz` succeeded.

**Cause.** Unbound must fail for such a name, so SERVFAIL was taken from either server.

**Fix.** A server that answers from its copy with authority, as BIND does, must deny the name with the empty zone's SOA record.

**What is left** is [F1254](F1254-a-forwarder-for-some-names-is-not-seen.md).

**Tests.** `TestNotReadyWhileAForwarderFailsForTheEmptyZone`.
