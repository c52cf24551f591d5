# F2823: a full disk failed every question at a light resolver

**Found by** a model testing the clients.

**How it showed.** Another program filled the disk. Within a second the light resolver gave SERVFAIL for every name, and did so until there was room. Release 7 does the same.

**Cause.** It stores its mark before it answers from a new statement, so that no restart can take it back. Each mark took a new file.

**Fix** ([`overflow.go`](../../internal/dns/resolver/overflow.go)). It sets room aside at its start. What the folder refuses, a mark or a handover, is written there in place, and moves to the folder when that takes files again.

A model testing the fix found that the room's mark could replace a higher one, which another program had stored in the folder since. The higher one now counts, and a whole copy empties the room at its start too.

**Not chosen.** To keep the mark in memory. After a crash, a server could then turn the log back by up to `--max-age`.

**Cost.** Two files in the data folder, each of 128 KiB and twice the roster's size. A disk that refuses even those writes, as ZFS and btrfs may, still means SERVFAIL, and so does a roster that no longer fits. An earlier release does not read the room. To that, a folder that was left while the disk was full is an old one.

**Tests.** `TestALightResolverAnswersOnAFullDiskAndNeverGoesBack`, `TestTheHigherOfTheRoomsMarkAndTheFoldersCounts` and `TestALightResolverSetsNoRoomAsideThatItsMarkNeeds`, on a small disk of their own.
