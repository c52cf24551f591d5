# F2622: a second folder of which no peer shows a notice

**Found by** the author of [the notices](../notices-of-incarnation.md), by reasoning, and by a model testing them. It is what is left of [F2470](F2470-a-key-that-has-run-elsewhere.md), [F2471](F2471-an-export-is-imported-twice.md) and [F2472](F2472-a-mirror-out-of-sight.md).

**How it shows.** A key runs from a second folder, and signs a statement that nobody sees. It then goes back to its first folder, or its export is imported again. No peer shows a notice, and it signs a rival.

| no notice was shown, because | remedy | outcome |
| --- | --- | --- |
| the second folder was a copy that the mirror spared its sit-out, and so gave none | A notice for each folder that the mirror mends | **Kept** |
| the peers that have it lie, have lost their disks, or do not answer. Two thresholds share 2t − n − 1 peers, which is none for 3 of 5 | To tell one peer more | [Built](../telling-one-peer-more.patch), and not kept. It closes the case of 3 of 5. But with two of the five down, a witness that has moved or was restored then never signs, and the log stands still. It does nothing against liars or lost disks |
| the second folder or the peers ran an earlier release | To wait for peers that *keep* it | Not built: no sit-out would end until 70% had upgraded |

**Cost.** A witness that is restored within a boot has an exchange with a threshold before it signs. In the simulator, 500 of 2,000 were dead, and others were restored at once, so that the log waited for those. This is when it resumed after their start, in one run each:

| restored | before | asking 400 peers a round | asking 1,000, as now |
| --: | --: | --: | --: |
| 300 | 1.4 s | 3.4 s | 2.2 s |
| 500 | 1.7 s | | 2.5 s |
| 1,500 | 2.7 s | | 3.8 s |

No covered tick was late, but on shared cores many are: [F2901](F2901-notices-starve-a-crowded-machine.md). The median witness signs about a second later than before. The slowest took 9 s among 300, and in the larger runs had not signed when they ended after 12 s, where it took 4 to 7 s before: in the run of 500, one still lacked eight answers.
Each restore costs about 2,000 keys for new peers at either end, which is felt where all witnesses share one machine. That was not measured.

**Test.** `TestAFolderThatComesBackAfterItsCopyHasRunSitsOut` fails without the fix.

**What guards the rest.** Each peer shows a starting witness the newest certificate that lists it, from at most 3,600 before the peer's own start. An import sits out if the log has gone on.

**[Seats](../seats.md)** were meant to end it. Their model shows that nothing can for an import or a mended copy that the log needs. A folder that reads every statement now learns there that it has been replaced.

**Still open.** In the last two cases a witness can sign twice, if no certificate shows that its key ran elsewhere. `TestBugASecondImportAmongOtherPeersSignsTwice` and `TestBugAKeyWhoseNoticeNoPeerShowsSignsTwice` show them.
