# F5032: a removed domain went on resolving with `serve-expired`

**Found by** a model testing Halden beside other software.

**How it showed.** Behind a light resolver, an Unbound with `serve-expired: yes` gave a removed domain's addresses at every question, 45 s after their TTL of 2 s.

**Cause.** A light resolver's denials have a TTL of 0. Unbound does not store those, so nothing replaced the expired answer. The guard gives that TTL to an unguarded parent's NSEC3 records too.

**Fix.** For a light resolver, an island or a zone below a top-level domain, `setup` writes `serve-expired: no` into the file that Unbound reads last.

**Cost.** That Unbound serves no expired answers for any zone.

**Not chosen.** A TTL of 1 would replace the answer. But a light resolver of an unsigned or opt-out zone says SERVFAIL for a removed domain, which Unbound would also cover with the expired answer. So would `serve-expired-client-timeout`. Both were reasoned, and not built.

**Test.** `TestARemovedNameEndsThoughUnboundServesExpiredAnswers`.
