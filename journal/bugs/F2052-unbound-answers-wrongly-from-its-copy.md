# F2052: Unbound answers wrongly from its whole copy

**Found by** a model testing Halden against the programs that it relies on.

**How it shows.** An absent name below an empty non-terminal gets SERVFAIL, or a wildcard's records. An alias to a name below a delegation is answered from glue. BIND and a light resolver are right.

**Cause.** Unbound's `auth-zone` has no node for an empty non-terminal, and follows an alias without looking for a cut.

**Still open.** [Three ways were played](../what-unbound-may-cache.md#a-whole-copy). The only one that mends all three faults leaves Unbound without a copy while halden is down.

**Test.** `unbounds-copy-fails-below-an-empty-non-terminal`, `unbounds-copy-applies-a-wildcard-past-an-empty-non-terminal`, `unbounds-copy-answers-an-alias-from-glue`, in `review/findings`, are expected to fail.
