# F2622: a second folder of which no peer shows a notice

**Found by** the author of [the notices](../notices-of-incarnation.md), by reasoning, and by a model testing them. It is what is left of [F2470](F2470-a-key-that-has-run-elsewhere.md), [F2471](F2471-an-export-is-imported-twice.md) and [F2472](F2472-a-mirror-out-of-sight.md).

**How it shows.** A key runs from a second folder, and signs a statement that nobody sees. It then goes back to its first folder, or its export is imported again. No peer shows a notice, and it signs a rival.

| no notice is shown, because | what was weighed |
| --- | --- |
| the second folder or the peers ran an earlier release | To wait for peers that *keep* it: no sit-out would end until 70% had upgraded |
| the peers that have it lie, have lost their disks, or do not answer. Two thresholds share 2t − n − 1 peers, which is none for 3 of 5 | To tell one peer more: a log that needs the witness would stop |
| the second folder was a copy that the mirror spared its sit-out, and so gave none | A notice for each such restore: among 2,000 that is 1,400 exchanges before it signs, where a restore now costs none |

None of the three was built.

**What guards it.** Each peer shows a starting witness the newest certificate that lists it, from at most 3,600 before the peer's own start. An import sits out if the log has gone on.

**Still open.** In those three cases a witness can sign twice, if no certificate shows that its key ran elsewhere. `TestBugAKeyThatRanElsewhereAmongEarlierReleasesSignsTwice` and `TestBugAFolderThatComesBackAfterItsCopyHasRunSignsTwice` show the first and the last.
