# F1830: a short change was turned away with the long ones

**How it showed.** In `harder/busy` on an overloaded machine, the worst tick took 4.4 to 9.9 s, against 2.9 to 5.1 at `a1858023`. Statements came out while an earlier tick's marker still waited. No release had it.

**Cause.** While the stream is behind, the authority refuses ordinary changes, but has room for those of up to 128 bytes. The door of [F1482](F1482-bundles-queued-without-bound.md) did not know that.
After any turn that was all refused, it gave every bundled change 429 for 25 ms. A marker that met it waited 1 to 1.5 s, and could meet it again.

**Fix** ([`door.go`](../../internal/net/writeapi/door.go)). The door lets through a change that is shorter than all of that turn. [The figures](../why-a-busy-zone-is-late.md#the-markers-way).

**Tests.** `TestAShortChangeIsNotTurnedAwayWithLongerOnes`.
