# F640: among far replicas a statement was lodged only after its commit

**How it showed.** The check of the promises: since [F18](F18-an-honest-authority-stamped-two-statements.md)'s fix, the worst tick of `simulated-barely-able` took 4.9 s.

**Cause.** A draft may go out before its commit only if the statement before is committed. The leader looked at that once, as it made the statement. Where a commit takes
longer than the interval it was never so, and the lodging of 0.8 s followed the commit of 1.22 s.

**Fix.** The leader looks at every step (`lodgeEarly`). The condition is the same. Such a statement is now stamped 0.8 s after its tick, and not 1.6.

| `barely-able`, 100 witnesses, 9 seeds | late ticks | the worst of each seed |
| --- | --: | --- |
| before every statement was lodged | 12 | 3.4 to 5.3 s, and 4.3 in the median |
| before this fix | 12 or 13 | 4.8 to 5.1, and once 9.7 |
| now | 8 to 10 | 4.0 to 4.6 |

The 9.7 s was not traced, and was still there with this fix alone. What is left is [F89](F89-replicas-at-the-edge.md).

**Cost.** None is known.

**Tests.** `TestAmongFarReplicasADraftGoesOutWithItsPlan`: since [one consensus](../one-consensus.md) a draft waits for no replica, and only its stamp does.
