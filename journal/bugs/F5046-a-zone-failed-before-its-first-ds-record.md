# F5046: a zone failed between its first signing and its DS record

**Found by** a model testing the guard.

**How it showed.** A registry signed its zone, and asked the parent for a DS record later, which is the usual order. Meanwhile all four resolvers gave SERVFAIL for the zone's domains.

**Cause.** Once the log had keys, the guard refused the parent's true word that there is no DS record.

**Fix.** The plan records that a zone is unsigned, and the guard treats such a zone as an island. When the parent lists a key, `halden-anchors` adds the trust anchor, and restarts the guard without that exception. Until then the zone has the protection that it had while unsigned.

**Cost.** The resolver is restarted when the zone gets its first anchor, or loses its last. A machine that an earlier release set up needs `setup` again before the zone is signed.

**Test.** `TestAZoneResolvesBetweenItsFirstSigningAndItsDSRecord`.
