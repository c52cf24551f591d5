# F36: a witness whose disk was silently restored signs twice

**How it showed.** With one liar of four, a restored witness helped to make a second certificate of one number. The certificates with which it had caught up listed it at numbers that its record had never reached.
With real processes, `by-hand silent-rollback` replaced a published statement, and nobody lied.

**Cause.** An old disk looks intact, the sample can miss all who know better, and the witness never read who had signed a certificate.

**Fix, within one boot.** The signing record has a mirror outside the data folder: under `/run` with the unit, and beside the folder in `halden dev`. Whatever goes into the record goes there next, and only then may a piece leave.
At each start the witness takes from the mirror the votes that it lacks, how far it had settled, and any sit-out. So it has forgotten nothing, and signs again at once. A mere counter would have proved the restore, and cost a sit-out each time.
The mirror only adds to the record, and an empty or declared disk sits out all the same. So one that is stale, damaged or of another boot takes nothing from the record, and it needs no boot id. It may still bring an old record far enough on that no certificate proves it old.

**Tried, across a boot.** A certificate that lists the witness, at a number that the record has not settled, must match a vote. The witness holds every certificate that it verifies to that, and its ledger's newest at each start.
If one fails, it sits out from that moment as with an empty disk. For a while it waited 7 s in place of 15, which clocks over 2 s apart could outrun. An intact disk never fails, so a power cut of all nodes is no halt.

**Fix, for files.** The record has [a mark](../a-mark-against-restores.md) that no copy of its files keeps, so the witness notices and sits out (`restore_test.go`).

That leaves exactly this. A witness can sign twice if its whole disk was put back from a snapshot and nobody said so; its mirror lacks the vote, because the machine was restarted, or restored whole, or the witness ran without one; no certificate that lists it
past its record has reached it *yet*; no peer that answered its sample knew the first statement; and the authority stamps a second. The authority may do so honestly, if its replicas were restored too.

**No fix is possible.** In one run all lose power while nothing is pending. In another, 601 honest witnesses and 799 liars have certified a statement that nobody else has seen; then all lose power, and the 601 come back with disks
from just before. Memory is empty in both, every honest witness has the same disk, and the liars say what they said in the first. The honest must sign in the first, or a power cut ends the log, and must not in the second. Only a store that outlasts a boot and that
no restore reaches could tell the two apart, such as a hardware counter raised for each signature. So no two certificates conflict as long as **liars and witnesses silently restored across a boot are together under 800.**

Below that number the proof does not bind every protocol. One that had each statement certified in a first round, and signed only in a second, could keep a lone restored witness from signing twice. Its promise in the first round would be as
easy to forget, no client would be safer, and every tick would take two rounds. It was not built.

**Cost.** One more write to memory for each vote, and 256 KB there, or a few MB in a busy zone. A witness that cannot write its mirror abstains. If *every* copy of a settled statement is restored away, the witnesses now wait for it, and do not sign another;
to go on all the same, their operators must delete the mirrors and restore again. Across a boot an old disk costs a sit-out, and too many at once stop the log: [F130](F130-restored-disks-stop-the-log.md).

**Tests.** `mirror_test.go` has a vote that no peer saw, a settled one, a sit-out, and mirrors that are stale, damaged or full. `TestWitnessesThatAreRestoredWithinABootGoOn` has real processes, and `by-hand silent-rollback` now holds: the log goes on with the first statement.
`TestSeedsWithRestoresWithinABoot` plays storms. `olddisk_test.go` has the proof by certificate, and `TestBugAProvedDiskIsOutrunWithClocksTenSecondsApart` passes. The model's three `no-recalls…` cases, `no-provesForgetting` and `every-certificate-is-proof` break.
`TestBugAnOldDiskOfWhichThereIsNoProofSignsASecondStatement` is still marked: it plays a snapshot.

**Attack.** A second reader saw the tests fail with each of four rules taken out, and found [F501](F501-a-stale-mirror-overrules-a-vote.md) and [F502](F502-a-strangers-folder-named-mirror.md). The proof holds for a restore of the whole machine.
It does not cover one of the data folder alone after a boot, which a mirror on a second disk would meet, at the price of a second sync for each vote. That is now built: see below. `export` and version 5 do not read the mirror, as the guide now says.
The wait of 15 s is the stricter test, and the three cases that left the model were about the margin of 7 s; `margin-of-14-s` covers the one that is left.

**A further attempt.**

- **A mirror on a second disk** is built. A mirror that `HALDEN_MIRROR` names is now synced, so there it outlasts a boot, and tells a snapshot of the data disk what it lacks. No default can choose such a disk, and a snapshot of the whole machine takes both.
- **Asking a threshold, and not a sample,** was built in a copy: `firstSample` of 2,000, without the two thirds. Below 800 it finds every *certified* statement, but not a lone signature. In the simulator, 475 of 500 witnesses restarted at once. They signed after 905 ms at the median and 1,982 at worst, against 420 and 1,016, and their CPU over 30 s rose by 64%.
  That work grows with the square of the roster, and the run of 2,000 was given up after 400 s. It was not kept. The marked test would still fail: one liar and one snapshot of four are at the bound of the proof.
- **A first round** was built in a copy: a witness shows each stamp to 32 peers, and signs once enough have answered. With two thirds it passes the marked test, but only because a witness that hears no peer signs nothing; and with a quarter of 200 dead, nothing was published.
  With a third, which liars alone can be, `steady` waited 486 ms in place of 302, and a witness's CPU rose by 89%. In `all-degraded-quarter-dead`, 13 ticks of 30 were late, against none. That copy repeated no lost packet. It was not kept.
- **A doubt at every start** was built in a copy: the witness sits out if the log has gone on without it. The marked test still fails, and `two-hundred-back-on-slow-paths` stopped for good.
- **Peers now show a starting witness the newest certificate that lists it** ([F2470](F2470-a-key-that-has-run-elsewhere.md)).
- **[Notices](../notices-of-incarnation.md)** show a snapshot that is from before the witness's last sit-out or move. A later one they cannot show, and the marked test is at the bound of the proof. No other attempt is known.
- **A hardware counter** was not tried.

**A limit.** What is left is L1 of [the threat model](../../docs/threat-model.md#what-is-not-promised).
