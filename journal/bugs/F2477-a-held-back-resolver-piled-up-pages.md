# F2477: a resolver that held a zone back piled up pages

**Found by** a model reading the fix of [F2067](F2067-refused-trials-kept-their-room.md).

**How it showed.** In a test, a large zone lost its SOA, and went on changing. After 260 statements the resolver's pages took 84 times the zone.

**Cause.** Only the last good zone is saved, and only a save runs a lap. The newest snapshot kept every file in which it still had a page.

**Fix.** Once a snapshot that is held back has spilled as much again as its size, it is copied into new files (`Store.Compacted`).

**Cost.** That copy, during which the resolver follows no statement. It waits while the disk has no room for it.

**Test.** `TestAZoneThatIsHeldBackPilesUpNoPages`.
