# F172: a server that trickles a batch holds a follower up

**How it showed.** The first server sends a payload of 10 MB at ten bytes a second. The follower asks the second, which has it at hand, only after 10.4 s.

**Cause.** A server has a payload to itself for as long as that takes at a megabyte a second, unless it falls silent (`bulk` in `client/race.go`). One byte is enough not to be silent.

**Tried.** Nothing yet. The next server could be asked once the first is far behind that pace, but on a thin link two downloads would then halve each other.

**Tests.** `TestBugAServerThatTricklesKeepsTheFieldForABatch` is expected to fail.

**Still open.** A slow or dishonest server can delay a follower by one second for each megabyte of a batch. The answer is still verified. List a server that you trust first.
