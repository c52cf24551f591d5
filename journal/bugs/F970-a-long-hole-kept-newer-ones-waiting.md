# F970: a long hole that was being filled kept newer ones waiting

**How it showed.** A reader of [F909](F909-an-old-hole-kept-newer-ones-waiting.md) saw that its cursors took turns only at a failure. A node that was fetching a year of the log, and then missed a minute, would not ask for that minute for three weeks. By then the others may have pruned it.

**Cause.** The sweep went back to the top only when it failed, or had reached the bottom.

**Fix** ([`fill.go`](../../internal/protocol/catchup/fill.go)). After 64 fills in a row have succeeded, which takes half a minute, the other cursor has a turn from the top.

**Cost.** If a hole that nobody can fill lies above the long one, that is filled about a seventh more slowly.

**Tests.** `TestALongHoleThatIsBeingFilledKeepsNoNewerOneWaiting` failed before and passes now.
