# F2515: Knot Resolver fails under a signed parent for which it has no anchor

**Found by** a model testing the clients.

**How it shows.** The zone has its own trust anchor, and the parent's server has the zone too. A question for the apex that must first look up that server's address gets SERVFAIL.

**Cause.** Knot Resolver 5.6 fails so by itself for names below the apex, or if the parent only refers. The fix of F2051 makes every parent count as one that refers.

**Still open.** No fix has been tried.

**Test.** `knot-resolver-fails-after-looking-up-a-signed-parents-address`, in `review/findings`, is expected to fail.
