# F663: after a 503 from every origin, the shipped nginx said 502 to everybody for 10 s

**How it showed.** A tester of F670's fix found it with real processes. Three revocations in a row through the front, whose clock was 1 s slow, shut out all writers for 10 s.

**Cause.** An order that has been overtaken gets 503 at every replica. nginx tries each, and by default takes one that has failed once for dead. The cache for readers had the same setting, and witnesses say 503 of a later statement in an outage.

**Fix.** Both files list the origins again as backups that are never taken for dead. One that really is dead is still passed over while another is well. A test of the front had turned the counting off by itself, and no longer does.

**Cost.** An order that follows another within the error of the front's clock still gets 503, and has to be sent again.

**Tests.** `TestA503FromEveryOriginShutsOutNoOtherRequest` failed before, for both files, and passes now.
