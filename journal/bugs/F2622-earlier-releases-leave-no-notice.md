# F2622: earlier releases neither give nor keep notices

**Found by** the author of [the notices](../notices-of-incarnation.md), by reasoning. It is what is left of [F2470](F2470-a-key-that-has-run-elsewhere.md), [F2471](F2471-an-export-is-imported-twice.md), [F2472](F2472-a-mirror-out-of-sight.md) and [F2480](F2480-a-move-counts-as-a-lost-disk.md).

**How it shows.** A key runs from a second folder, under an earlier release or among peers that run one. It signs a statement that nobody sees, and goes back to its first folder. No peer has a notice, so it signs a rival.

**What guards it.** Each peer shows a starting witness the newest certificate that lists it, from at most 3,600 before the peer's own start. An import sits out if the log has gone on, unless this release wrote its file and a threshold keep its notice.

**What was weighed.** A new record could wait until a threshold *keep* its notice. Then no sit-out would end until 70% of the witnesses had upgraded. And nothing reaches a run that an earlier release has already made.

**Still open.** Until a witness and a threshold of its peers run this release, those four bugs are as they were after their first fixes. `TestBugAKeyThatRanElsewhereAmongEarlierReleasesSignsTwice` shows it.
