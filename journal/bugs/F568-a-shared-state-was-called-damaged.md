# F568: a shared state was called damaged once one client had the next roster pinned

**How it showed.** A tester of the clients had a monitor with the first roster share a folder with a lookup that pinned the second. The monitor said to remove the folder, which would have cost its report of a change.

**Cause.** A client with the first roster took a mark of another for that of another log, unless a handover was stored. One that pins a later roster stores none. It is [F53](F53-pinning-the-next-roster-costs-the-mark.md) from the other side.

**Fix** ([`store.go`](../../client/store.go)). A client with a later roster pinned says so in the file `pinned-later`, before it stores a mark. The other then takes that mark as a checkpoint, which all that it accepts must be proved to agree with.

**Cost.** One more small file. With it, the state of another log with the same origin is refused at the first request, not at the start.

**Tests.** `TestAStoreIsSharedWithAClientThatHasPinnedTheNextRoster` failed before and passes now.
