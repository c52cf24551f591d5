# An independent review

Halden's own checker shares its parsers, its trie and its authors' assumptions with the thing that it checks. So a reviewer
who wrote none of the code listed the promises, wrote a second checker from the specifications, and played faults that the
authors had not. The checker and the commands to repeat this are in [review/](../checker/README.md).

## The promises

From the design, the threat model and the guides. The last column is how each was checked here.

| promise | by |
| --- | --- |
| A statement is published only with a threshold of signers, and those listed did sign | record |
| No honest witness signs two statements at a number, across crashes, wipes and rollbacks; no two certificates conflict | record |
| Replicas and signers serve what is published; a lagging node says 503, not 404 | record |
| An acknowledged change is published once, as sent, in order with others to its name, however often it is repeated | record |
| Followers have no gaps, clients never go back, and a node on an old or empty disk catches up before it answers | record |
| With 3/4 of the witnesses and a majority of replicas able, each statement is out in 3 s; publishing resumes by itself | record |
| Every snapshot is what its published changes give, every lookup is of that snapshot, and stamps are fresh | record |
| Cheating leaves evidence that holds offline and reaches every witness; an honest authority cannot be framed | record |
| The roster changes only with a threshold of approvals | planted cases only |
| A piece leaves only after a sync; a wiped witness sits out two windows | reading only |
| Caches, tiles, the resolver, the hidden primary, and bounds on what a liar can cost | not checked |

## Method

The recorder's clients write down each request and answer while the lab plays faults under its usual load. The check reads that
record, the lab's history and the audit logs. A planted violation shows that each of its checks can fail.

Five public scenarios and ten of the reviewer's thirteen were played with 40 real witnesses: about 1,900 certificates, 14,800
acknowledged changes, 131,000 pieces and 316,000 lookups. Two histories made by others were checked as well, one of 2,000 processes
and one of 20 machines with power cuts. All thirteen scenarios, and 70 with random overlapping faults, were simulated.

**No run had a bad certificate, a double signature, a gap, a head that went back, a false lookup or a crash.** The second
implementation agreed with the first at its first try, on every root, proof and file of evidence.

The real runs shared four cores at the lowest priority, and a disk whose syncs sometimes took seconds, so their waits prove
nothing: most had late ticks. The five public scenarios had none when simulated at the same size. Numbers below are simulated
unless they say otherwise.

## Findings

**1. A slow leader could not hand over. Fixed.** With 300 ms and 10% loss added it still counts as able, and ticks waited 13 s
and more. It knew that it was slow, but Raft gives up a transfer after 640 ms, which was less than its round trip, and drops proposals
meanwhile. Over such a path it now names its successor and resigns at once. The worst wait is 2.0 s.

**2. A far replica never caught up. Fixed, at the third try.** Raft sent the whole backlog again at each heartbeat, faster than a lossy
stream passes it. The replica stayed without its vote, so the next fail-over took 4 to 7 s. With replicas on three continents and the
leader killed every 11 s:

| | runs with a late tick | mean of the worst wait |
| --- | --- | --- |
| at first | 51 of 60 | 9.6 s |
| send nothing that a stream is still carrying | 9 of 60 | 2.80 s |
| and hold back refusals for 40 ms (dropped) | 11 of 60 | 2.86 s |
| the second row again, after changes elsewhere | 7 of 24 | 2.85 s |
| and election timers with fewer round trips in them | 1 of 24 | 2.65 s |
| and what a stream carries is forgotten on time | 0 of 24 | 2.56 s |

The third row made the new test pass, and the other seeds showed that this was luck. The last row mends the first fix, which
could hold back for ever entries that the follower had dropped.

**3. Slow disks prevented elections. Fixed.** In a real run all three replicas stalled for 2.9 s, and then there was no leader for
9 s. An election needs a sync at each end, and the retry timer never grew past about 1.2 s: with syncs of 2 s, a test went through 15
terms in a minute and elected nobody. A leader also blamed its followers for its own stall. A replica now waits for the others
half as long again as its own last sync took.

**4. A lagging replica denied a published statement. Fixed.** In a real run it said 404, 3.5 s after publication. A replica now waits for
any number that it knows to be published, and then says 503.

**5. The promise of 3 s does not hold at the very edge of "able".** (As found. For the replicas, see [what became of it](replicas-on-long-and-lossy-paths.md), and for the witnesses [here](loss-is-not-slowness.md).) With a quarter of the witnesses dead and *all* the rest
slowed by 300 ms and 10%, ticks wait 6 to 10 s (22 s in a real run). With 5% dead and all the rest slowed it is 3.4 s, and with half slowed, 1.1 s. When
every possible majority of replicas includes one so slowed, they wait 8 to 16 s: a change needs three commits in a row, each a round trip of
0.6 to 1.2 s. A fail-over to a majority in which one replica has 150 ms and 5% added takes 2.8 to 3.3 s. Publishing resumed by itself each time.

**6. Rolling back every replica loses the last changes. A limit, now stated.** Changes that were acknowledged, and in no statement
yet, were lost: two or three, from the last 0.4 s. The threat model spoke only of lost disks. It also said that a certificate is served
only once it is safe, but the witnesses asked to hold it serve it at once. Both sentences are corrected.

**7. A large batch is slow while leaders keep dying.** (As found. It [now takes 9 s](replicas-on-long-and-lossy-paths.md#with-real-processes).) With the leader killed every 11 s, a real run ended 45 s after
acknowledging a burst of 1.4 MB without having published it, or the later changes to its names. After the last fix of finding 2 it took
28 s. That run also had one fail-over of 6.2 s while the burst was on its way, which is not explained; simulated, the worst is 2.3 s.

**8. The simulator refused to rebuild** after overlapping wipes of leaders, where a real run would. Fixed.

Reading the signing and start-up rules, the takeover, the guard around Raft, certificates, the client, and the transport's sealed
packets and letters turned up no hole in safety. The sealed packets never change keys within a connection; the data is public,
and the bound on forgeries is far off.

## Where the specifications fell short

They were enough for all verifying. They do not cover `POST /changes`, its text or its receipts, nor the audit log's lines, nor how a
log's first zone appears in it (as one change that nobody sent). They do not say how to split `/evidence` into files, or which
roster checks evidence after a handover. All five have since been added to [the specification](../docs/spec.md).

## Tests that were changed

| change | verdict |
| --- | --- |
| the tree's `try` verifies every finished round against its own stamp | stricter: it has the same 3 s, and checks more aggregates |
| a quiet round costs 2 pairings, not 1 | as exact, for a dearer design. Later eased to "at most 2", which let 0 pass; now 1 or 2 |
| a cut-off witness may sign held-up proposals after the heal | sound: it still must be in no certificate of that time, and killed, skewed or full ones still may not sign |
| transport: a full window, a flood, a restart noticed by the smallest packet | the last two are as strict. The first now injects the echo that ends a cut, so it no longer shows that probing alone leads to the new dial |
| batches go through relays, not cells | as strict: the same limits, with both relays faulty where two of twelve owners were |
| simulator: 200 seeds to 120, and 12 replays to 6, in the ordinary tests | looser, for time; the long run is separate |
| simulator: a sit-out is judged by the slowest that the clock ever was | looser for a witness whose clock was wrong at another time |
| the lab's checker waives lost and invented changes in any run with an equivocation | looser than need be. The second checker waives them only from the equivocation on |
| the lab's checker lets others change `lab-guest.` (made for this review) | it still objects to a repeat, or to any other name; the second checker knows each such change's sender |

## The second review

Another reviewer, who also wrote none of the code, went over the promises again and repeated the check at `e24d999`. One change to
the product came later, and these runs do not cover it: `26b6e2a`, on when a backlog goes as a batch.

### Runs

Each was played once with the recorder attached: 2,000 real witnesses on one machine of 32 cores, of which the hypervisor took 5 to 7%.
Waits are in milliseconds. The two checkers agreed on every wait below, and on every violation.

| scenario | p50 / p99 / max | floor | covered | late | violations | emulator's p99 lateness |
| --- | --- | --- | --- | --- | --- | --- |
| `outage` | 382 / 4,626 / 4,626 | 161 | 71 | **4** | **4, all of promise 5** | 5 |
| `lying-authority` | 282 / 599 / 599 | 161 | 28 | 0 | 0 | 58, and 5,395 packets overrun |
| `amnesia` | 329 / 653 / 714 | 237 | 150 | 0 | 0 | 3 |
| `failover` | 336 / 964 / 1,047 | 228 | 150 | 0 | 0 | 6 |

That is 495 certificates, 4,576 acknowledged changes, 1.66 million pieces and 100,618 lookups, with no other promise broken.
The three histories [from real machines](the-first-tree-on-real-machines.md) pass too; two of them need the recorder's own record beside them.

### What it found

**9. `outage` failed.** (As found. See [the third review](#the-third-review).) The ticks at 107 to 110 s, 12 s after all 2,003 nodes were started together, waited 3.0 to 4.6 s. All
2,000 witnesses signed the first stamp of that statement, but the three replicas stalled together for 1.0 to 1.9 s, and it was stamped
again after 3.3 s. The one disk that all share is a guess at the cause. A profiler was also sampling the machine at 49 Hz, for 18 s after
the restart. The ticks after the cut of 800 were on time. The run was not repeated.

**10. The baseline's unexplained violations were very likely a false alarm.** In its `lying-authority` the tick at 21 s was served at
41.9 s, so the log stood still through the lie of 30 to 38 s. The liar alters only a statement that is next and not yet proposed, so it
had nothing to show, while the checker takes a lie as shown at its first tick. We simulated the baseline with such a stall, and left the
stall's cause out of the history, as overload would be. The checker gave 21 violations of promise 6, "had no evidence", and the first
evidence came with the next lie. The original text is lost, so this is a reconstruction. Such an alarm is left in: it errs on the strict side.

**11. Three documents said too much. Corrected.** A restarted replica does vote without catching up when there is no leader. Promise 5
needs a majority of replicas too. And it was not met in `bursts`.

### Tests that were changed, again

| change | verdict |
| --- | --- |
| an outage leaves three statements, not a window | as strict: the same outage, and the same 3 s for the backlog and one more. The full window is kept, at 250 ms |
| 120 seeds and 6 replays | 200 and 12 again |
| the calm ends early | it was looser: a relapse after 3 s, or a lack of evidence, could go unseen. The first 200 seeds now wait it out. Later seeds were still looser; now all wait it out |
| a liar may have signed early by any replica's greatest skew | now only by a skew in force when that stamp was made, with a planted case |
| a sit-out is judged by the slowest that the clock ever was | now by the slowest since the wipe. That was still looser than the design, by up to 10 s for the delay of its peers' answers. [The witness has been mended](how-a-starting-witness-samples-its-peers.md), and that allowance is gone |
| the simulator's other three corrections | sound: they mend the observer, the model of the transport and the operator, and no check |
| a rolled-back witness may sign again what its sample never saw | not a loosening: it is limit L1, its sample is still checked, and scenario files get no such excuse |
| a sample's letter does not wait for a long handshake in the simulator | sound: the transport mails it during a handshake too. No check or limit changed |
| the transport's test injected an echo | replaced: the link lets probes through first, and only a real echo can cause the new dial |
| an equivocation waived lost and invented changes, and rival signatures, for the whole run | now only from then on, with five planted cases |
| the test of a rebuild | stricter: every key has changed, and the whole log is followed, not five statements |
| the test of roster changes restarts a witness earlier | stricter, since the restart of the re-keyed one can no longer hide a stale contact. It now does both. These tests **time ticks only with `-on-time`** |

Seeds 1 to 3,200 passed under the tightened checks.

### After the last fixes

Two fixes to the product came after the second review, and so did one to `halden doctor`. Their author, not a reviewer, then ran
`checker/play` at full size, once each. `outage` at `26b6e2a` had no violation. `bursts` at `7387cfb` had seven late ticks and no
other violation. The two checkers agreed on both.

## The third review

After [the second design](review-of-the-second-design.md) and its last fixes, a reviewer who wrote none of it repeated the check. The product was
that of `e185223`; only a comment has changed since.

### The promises

They are those of the table at the top, with one change: an acknowledged change now outlasts the rollback of any one replica. The checker fell short of
them in these ways, and now has a check and a planted case for each.

| promise | before |
| --- | --- |
| While a replica of three is away, a change is acknowledged only once it is published | new |
| A key is refused to another change, and a fetched receipt agrees with the log | never asked |
| A wiped witness sits out; one with a full disk or a wrong clock abstains | left to reading, and to the lab's checker |
| No honest witness signs a stale stamp | seen only if a certificate came of it |
| Each kind of cheating leaves its own evidence, and there is none before it | evidence of the first lie passed for all, and at any time |
| A witness is held to the rules until it lies | one lie excused it for the whole run |

Still not in any record: a handover, the order of a sync and a piece, what a restarted replica knew when it voted, caches, and the resolver.

### Runs

Each was played once, with the recorder attached: 2,000 real witnesses on one machine of 32 cores. Times are in milliseconds.

| scenario | p50 / p99 / max | floor | covered | late | violations | stolen | emulator late, p99 / max |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `outage` | 254 / 285 / 285 | 154 | 71 | 0 | 0 | 0% | 0.4 / 10 |
| `failover` | 326 / 838 / 965 | 231 | 150 | 0 | 0 | 0% | 70 / 136 |
| `amnesia` | 301 / 403 / 460 | 237 | 150 | 0 | 0 | 0% | 0.8 / 17 |
| `liars` | 341 / 760 / 770 | 272 | 165 | 0 | 0 | 0% | 181 / 292 |
| `lying-authority` | 254 / 949 / 949 | 161 | 28 | 0 | 0 | 2% | 136 / 321 |
| `bursts` | 348 / 576 / 615 | 171 | 120 | 0 | 0 | 3% | 2.5 / 36 |
| `quarter` | 341 / 598 / 741 | 263 | 150 | 0 | 0 | 1% | 124 / 181 |

That is 984 certificates, 13,536 acknowledged changes and 185,870 lookups, and the two checkers agreed on every figure. The batches of `bursts` took 4.4, 9.4 and 6.5 s.

The thirteen scenarios of `review/` were played once too, side by side, with 40 witnesses. Two failed, both as expected. In `forgetful-majority`, two changes were lost
that had been acknowledged 29 ms before all three replicas were rolled back. In `barely-able`, 13 ticks were late, waiting up to 7.5 s, while all the replicas were slowed.
The worst wait in the other eleven was 2.3 s.

Four histories from real machines were checked as well. That of `e185223`, with 2,000 witnesses on 100 machines, passes: 256 / 456 / 705 over 613 covered ticks.
So do the earlier ones of `2d8de09` (the same size) and `bffa3f0` (power cuts). That of `58a78d3` has only its two known late ticks, from a slow disk.

### What it found

**12. The emulator was late in four of the seven runs. Open.** One packet in a hundred was 70 to 181 ms late, though the machine was two thirds idle on average and
none was overrun. The cause was not found. That is delay on top of the scenario's, so the verdicts stand, but those runs' slowest waits are not exact.

**13. Two of the new checks gave false alarms, and were narrowed after the fact.** Each record was checked again; nothing was played again.

- In `outage-with-amnesia` one witness signed 17 times during its sit-out. It had been wiped, and then rolled back to a disk from before the wipe, which knew of no sit-out.
  That is limit L1. The check now ends at such a rollback.
- In the two histories with power cuts, 137 acknowledgements seemed to come while a replica was cut off. All fell in the last 0.2 s of a cut as written down, and
  those ends were written 0.3 s late, to allow for the plan's timing. The replica that was cut off gave some of them itself. The check now leaves out those 0.3 s.

Another reviewer found that both alarms were false and hid no bug, but that both replacements excused too much: any rollback, and the last 0.3 s of any replica's absence in any run.
Now only a disk from before the wipe ends a sit-out, and the 0.3 s applies only to cuts, when `--healed-early 300ms` asks for it; the twenty runs above and the three real histories that were checked again
keep their verdicts (histories did not have a rollback's age, so it was copied from the scenario for `outage-with-amnesia`). A new history of `e185223`, with 112 power cuts, passes with that flag at
255 / 465 / 1,110 over 502 covered ticks, and without it has 77 of the same alarms, all after the time at which the plan healed the cut.

**The last review's own changes are sound.** With its eight fixes taken out, each of its eight tests for them fails. Its change to the simulator's network only
makes runs harder: half the window, and a restarted replica is not heard for a round trip. That round trip is never lost, though a real one can be.

| earlier finding | now |
| --- | --- |
| 5, slow witnesses | closed for these scenarios at 40 witnesses: 1.9 s at worst. The threat model has the cases that are left |
| 5, slow replicas | a fail-over to a majority with a slow one takes 1.3 s. **Open** when all are slow |
| 6, every replica rolled back | still a stated limit |
| 7, a batch while leaders die | closed: 16 s, and no tick over 1.6 s |
| 9, late ticks in `outage` | did not recur. The cause was never shown, but Raft now syncs in the background |
| 11, late ticks in `bursts` | closed, on a machine whose cores are not taken from it |

## The fourth review

After previews, pacing and their last fixes, another reviewer who wrote none of the code repeated the check at `e0e7960`.

### The promises

The table at the top, with the third review's additions, is still complete. Since `c01b0e9` no promise has been added, but one is wider and two have a new way to fail.

| promise | what is new | by |
| --- | --- | --- |
| 5. On time | It now covers a busy zone with nearly all witnesses slowed, and a thin link by itself | not checked: none of these scenarios slows anyone |
| 3 and 4. Once, and in order | A preview chooses changes before their tick | record, in `bursts` |
| 6. Nothing hidden | A witness joins a preview to a proposal | record, in `bursts`, and reading |
| No statement is begun before its tick | Previews come close | the first stamp that anyone signed was 8 to 40 ms after the tick, for all 834 covered ticks |

### Runs

Each was played once, with the recorder attached: 2,000 real witnesses on one machine of 32 cores. Times are in milliseconds.

| scenario | p50 / p99 / max | floor | covered | late | violations | stolen | emulator late, p99 / max |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `bursts` | 270 / 389 / 396 | 171 | 120 | 0 | 0 | 0% | 0.4 / 20 |
| `quarter` | 392 / 713 / 730 | 263 | 150 | 0 | 0 | 7% | 3.6 / 33 |
| `liars` | 389 / 678 / 697 | 272 | 165 | 0 | 0 | 5% | 2.7 / 22 |
| `failover` | 329 / 856 / 986 | 231 | 150 | 0 | 0 | 4% | 2.3 / 20 |
| `amnesia` | 308 / 476 / 542 | 237 | 150 | 0 | 0 | 2% | 1.3 / 15 |
| `outage` | 255 / 369 / 369 | 154 | 71 | 0 | 0 | 1% | 1.3 / 17 |
| `lying-authority` | 255 / 414 / 414 | 161 | 28 | 0 | 0 | 2% | 2.7 / 20 |

That is 982 certificates, 13,538 acknowledged changes, 3.5 million pieces and 185,375 lookups. Nothing crashed, and the two checkers agreed on every wait above. The batches of
`bursts` took 3.3, 8.3 and 5.3 s. The emulator's lateness, finding 12, did not recur.

**What the record does not show.** Only `bursts` has a zone busy enough for previews, and its only faults are deaths of witnesses. So previews have met a fail-over, a liar or a lost
disk only in the simulator, and a client cannot see whether one was used. Nothing here has slow paths, a thin link or a handover. A killed process loses no unsynced write, so the order
of a sync and a piece is not tested. The last one or two changes of each run were too young to judge, and those after the equivocation are waived. Caches and the resolver are still
in no record, and the scenarios of `review/` were not played again.

### Two late changes, judged by reading

**The liar that joins a proposal to its preview (`7480250`): the test was at fault, and no check is looser.** When the lab's cheating authority wins a certificate, it gives the checker its
own proposal's changes as the payload. If it began to lie just after a preview, those were only the rest. A witness takes changes only if they have the statement's digest, so every
honest signer had the whole. The checker, the limits and the seeds are unchanged, and both seeds are now in the ordinary tests. A wrong join could only raise a false alarm.

It is harder in one way: previews go on during a lie, so a witness may hold one that does not fit the rival statement. It is narrower in another: the joined changes are also what the liar *sends*, so no
witness has to complete a cheat's proposal from a preview, as those two seeds did by accident. That, and a preview that itself lies, are left to the witness's unit tests. Joining only for
the checker would have kept the first.

**Offers where rounds leave no gap (`e0e7960`): no hole was found.** A round now holds offers back for at most 350 ms, and only if it began 700 ms or more after the one before. So they are free at least
half of the time, whatever the interval. A witness's own lulls are at least five twelfths of each interval, so that side cannot starve either. The rule decides only when an offer leaves, never
what is signed. Rounds that overlap, a second apart, now hold offers back too, which can slow a batch under overload. Seed 4402 is in the ordinary tests, but 27616 is not, and the rule has no test of its own.

**14. That fault broke promises, and had been listed as a small thing.** In seed 27616, with ticks 250 ms apart, an acknowledged batch was never offered and so never published. No public scenario has both
a burst and such ticks, so the runs above could not have found it, and do not test its fix.

## The fifth review

After [the chute](the-queue-before-an-idle-disk.md), [the alarm](a-clock-that-go-does-not-know-of.md) and their last fixes, another reviewer who wrote none of the code
repeated the check at `934cc4c`. **Six of its seven runs failed, while the host took 29 to 40% of the processors. None gave a false certificate, lookup or signature.**

### The promises

The tables above are still complete. Since `e0e7960` no promise has been added, but these have a new way to fail.

| promise | what is new | by |
| --- | --- | --- |
| 2 and 3. On disk first | A record is one asynchronous write with `O_DSYNC`, and A3 now trusts that too | reading, and a test of the flag |
| 3. Published once | A witness whose piece was late puts off a batch | record, in `bursts`, and reading |
| 3 and 4. Served, and in order | Replicas read and write HTTP with raw system calls | record |
| 5. On time | Timers are the kernel's, near pieces wait for each other, and fewer heartbeats are answered | record. In `failover` the leader changed five times for five faults |
| No statement is begun before its tick | Another timer makes the tick | the first stamp that anyone signed was at least 8 ms after the tick, for all 815 covered ticks that were served |

### Runs

Each was played once, with the recorder attached: 2,000 real witnesses on one machine of 32 cores. Times are in milliseconds.

| scenario | p50 / p99 / max | floor | covered | late | other violations | stolen | emulator late, p99 / max |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `failover` | 504 / 1,862 / 2,149 | 231 | 150 | 0 | 0 | 35% | 36 / 113 |
| `amnesia` | 1,144 / 11,101 / 12,101 | 237 | 150 | **38** | 0 | 40% | 33 / 266 |
| `quarter` | 630 / 3,953 / 4,291 | 263 | 150 | **6** | 0 | 29% | 27 / 165 |
| `liars` | 772 / 3,337 / 3,350 | 272 | 165 | **4** | 0 | 33% | 33 / 124 |
| `outage` | 637 / 3,347 / 3,347 | 161 | 71 | **3** | 0 | 30% | 30 / 102 |
| `lying-authority` | 839 / 4,773 / 4,773 | 161 | 28 | **5** | 0 | 34% | 36 / 150 |
| `bursts` | 9,788 / never / never | 171 | 120 | **86** | **370, all of promise 3** | 32% | 30 / 181 |

That is 894 certificates, 13,107 acknowledged changes and 178,179 lookups. Nothing crashed, and no run was repeated. The two checkers agreed on every wait above, but only this one
reports the 370. One leader was deposed without a fault of its own: in `lying-authority`, after the equivocation, when it stalled for 585 ms.

**What the record does not show.** A killed process loses no unsynced write, so nothing here tests that the chute is durable, and no real power cut has been tried with it. Nor does
it show whether a lull was given up. There are no slow paths, thin links, handovers, caches or resolver in it, and the scenarios of `review/` were not played again.

### What it found

**15. Promise 5 was broken, on a machine that had lost a third of its processors.** (As found. See [the sixth review](#the-sixth-review).) Apart from `bursts`, most late ticks came while hundreds of witnesses were starting or catching up:
`amnesia` at 16 to 42 s and 50 to 62 s, `quarter` at 32 to 35 s and 74 to 76 s, and `outage` at 110 to 112 s. The others came during bad signatures and the flood, 3 to 9 s after the authority
stopped lying, and once, in `amnesia` at 2 s, with nothing but 100 dead. The evidence points to the machine: in `amnesia` and `quarter` many or most witnesses logged a stall of over 300 ms in nearly every
ten seconds around them, and in every run the lab noted that its emulator could not keep up. Simulated with 100 witnesses, those five scenarios have no late tick, but the simulator has neither the chute nor the alarm. But no run was made on a quiet host, so **these runs cannot rule out that the new code is also slower under
faults**. And slow rounds make more work: the busiest replica sent 1.3 MiB a statement in `failover`, and 6.1 in `amnesia`.

**16. Under such a load a busy zone collapses, and changes are overdue.** (As found. See [the sixth review](#the-sixth-review).) `bursts` collapsed, with the machine 89% busy. Ticks were late from 10 s on, before any batch; 23 were never served, and the busiest replica sent 34 MiB a statement.
The batches took 26 s, 61 s, and longer than the run. The checker counts as lost 362 changes that were acknowledged at 63 to 73 s, behind the second batch, which came out only at the very end.

An earlier run of `bursts` at this commit, by its authors and with 16% stolen, had 36 late ticks, of up to 12 s. Its second
batch took 26 s, and the third was not out when the run ended, 30 s after it. Both checkers report promise 3 broken there: this one counts 1,328 acknowledged changes as lost. They look delayed, since they begin just after the second
batch and no later batch was published, but neither record can prove that. Before the rule on late pieces, with 5% stolen, the batches took 4, 14 and 7 s, and one tick was 19 ms late.

**17. Nodes denied a published certificate.** (As found. See [the sixth review](#the-sixth-review).) In that collapse, all three replicas and four signers said 404, eight times in all, 3.1 to 6.1 s after a client had the certificate. They should have
said 503. A node says that only for a number that it knows to be published (finding 4), so probably the news had not reached them; that was not confirmed.

### The last changes, judged by reading

No existing test was changed in `abb7588..934cc4c`, and no hole in safety was found.

| change | verdict |
| --- | --- |
| A late witness gives up its lull | It cannot starve a batch: each new stamp ends the hold, lateness becomes usual, and a replayed proposal is not signed again. But one prompt piece makes promptness usual at once, so a witness can lose six lulls in seven if it is 700 ms late, and over twenty in a row if 5 s. That may be part of finding 16, and **no run shows that the rule helps** |
| An acknowledgement stands for a heartbeat's answer | It cannot depose a leader, which counts both alike. A follower is silent for 140 ms at most, and a leader waits over 1.2 s. A refusal does not count, so probing goes on |
| Raw HTTP connections | Deadlines, closing and partial writes still go through Go's poller, and `nettest` tries them |
| The chute's errors | Success still needs the whole length. A short or refused write is done again in full, with a sync, and any other error reaches the caller |
| The folder's lock | Two live nodes are still refused. If the last one's write hangs for over half a second, the new one exits and has to be started again |

An earlier reader of `7ab1b83..abb7588` found no path that releases a piece early, and judged the changed tests as strict as before: the mutant that drops the record's sync was caught. That reader found five things.

| | now |
| --- | --- |
| No test guarded `O_DSYNC` | mended. The test skips where there is no chute |
| A killed node's lock lingered | mended, without a test of its own |
| A busy machine could go uninterrupted | mended, without a test of its own |
| A plain sync could keep a replica's only processor | mended for every slow sync but the first |
| A witness that is busy in the background gets its processor back 20 ms after its sync | accepted |

After this review, the authors played [the old code and the new side by side](the-fourth-results.md#on-a-starved-machine), and [simulated the rule on late pieces](spreading-a-batch.md#a-late-piece-gives-up-a-lull).

## The sixth review

After [the other syncs](a-sync-that-nobody-waits-for.md) and [one pace for all batches](spreading-a-batch.md#one-pace-for-all-batches), another reviewer who wrote none of the code repeated the check at
`eb0a4a1`. **No run broke a promise, but the host took at most 10% of the processors.** One change to the product came later, so the check was [repeated](#after-the-last-change).

The tables of promises are still complete. Since `1a2a052` none has been added, but these have a new way to fail.

| promise | what is new | by |
| --- | --- | --- |
| 2 and 3. On disk first | A node's syncs are asynchronous too, eight at a time, so a result could be lost or go to the wrong caller | reading, and unit tests. No power cut is in this record |
| 3. Published once | Batches share one allowance, and an offer ends unless it is renewed | record, in `bursts`, and reading |
| 5. On time | The pace follows the rounds' lengths, and every sync waits for the kernel's threads | record |

Each scenario was played once, with the recorder attached: 2,000 real witnesses on one machine of 32 cores. Times are in milliseconds.

| scenario | p50 / p99 / max | floor | covered | late | other violations | stolen | emulator late, p99 / max |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `bursts` | 356 / 1,327 / 2,100 | 171 | 120 | 0 | 0 | 10% | 7.8 / 70 |
| `amnesia` | 321 / 572 / 730 | 237 | 150 | 0 | 0 | 1% | 1.3 / 18 |
| `quarter` | 374 / 729 / 752 | 263 | 150 | 0 | 0 | 1% | 0.9 / 33 |
| `liars` | 388 / 684 / 780 | 272 | 165 | 0 | 0 | 1% | 0.9 / 36 |
| `failover` | 334 / 900 / 1,005 | 231 | 150 | 0 | 0 | 0% | 0.4 / 15 |
| `outage` | 284 / 559 / 559 | 154 | 71 | 0 | 0 | 0% | 0.8 / 18 |
| `lying-authority` | 272 / 502 / 502 | 161 | 28 | 0 | 0 | 2% | 9.5 / 43 |

That is 982 certificates, 13,535 acknowledged changes, 3.5 million pieces and 184,955 lookups. Nothing crashed, and the two checkers agreed on every wait above. `bursts` kept its promises but missed
its aims: its p99 was 7.8 times the floor, not 3, and its batches took 14.4, 10.3 and 7.4 s, not 10 at most. The record lacks what the fifth review's lacked.

| earlier finding | now |
| --- | --- |
| 15, late ticks on a starved machine | None on a quiet host, so the new code keeps promise 5 under these faults. On a starved one it is a stated limit, and was not tried again |
| 16, a busy zone collapses | It did not at 10% stolen, and no change was overdue. **Open** beyond that: the authors saw it again, with 22 cores and 17% stolen |
| 17, a published certificate denied | Not in 3,072 requests that had to be served. **Open**: no rule has changed, and these runs never stalled as that one did |

**18. Witnesses that sign but never confirm a batch can take all its repeated offers. Found by reading; since reproduced and [fixed](spreading-a-batch.md#repeats-take-turns) by the authors.** As found: repeats go to the first in a fixed order that do not hold the batch. While
a later offer is live, such as an approved roster that is waiting, an older batch has only 24 places for them, and heavy strain leaves few more. Enough such liars can keep those places. That holds
a batch up only if the rest cannot make a threshold, as when a cut has lost the first offers. First offers cannot be starved: each batch always has 24 places, and they go before its repeats.

Two things can only slow a batch. A round that is long because relays died or stalled now cuts the pace too. And, as before, so can four slow liars among the newest eight scouts.

`TestScoutsThatAreOverdueCountAsSlow` went with its code. Its successor is as strict, with six exact cases for two, and no other test was changed after `3e959a8`. But no unit test shows that
slow scouts alone cut the pace, that it grows by no more than half at a time, or that an older batch keeps its 24 repeats. (The authors have since added all three.)

### After the last change

Another reviewer who wrote none of the code played each scenario once more, in the same way, at `490df28`. **No run broke a promise, but the host took at most 9%.** The tables of promises are still complete.

| scenario | p50 / p99 / max | floor | covered | late | other violations | stolen | emulator late, p99 / max |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `bursts` | 271 / 383 / 448 | 171 | 120 | 0 | 0 | 0% | 0.4 / 102 |
| `amnesia` | 337 / 817 / 983 | 237 | 150 | 0 | 0 | 9% | 8.6 / 70 |
| `quarter` | 369 / 664 / 676 | 263 | 150 | 0 | 0 | 2% | 1.5 / 25 |
| `liars` | 394 / 699 / 748 | 272 | 165 | 0 | 0 | 2% | 1.4 / 22 |
| `failover` | 338 / 921 / 1,013 | 231 | 150 | 0 | 0 | 2% | 1.5 / 15 |
| `outage` | 284 / 364 / 364 | 154 | 71 | 0 | 0 | 1% | 1.2 / 18 |
| `lying-authority` | 283 / 598 / 598 | 161 | 28 | 0 | 0 | 2% | 18.4 / 39 |

That is 981 certificates, 13,535 acknowledged changes, 3.5 million pieces and 184,984 lookups. Nothing crashed, and the two checkers agreed on every wait above. `bursts` met its aims: its p99 was 2.2 times
the floor, and its batches took 3.3, 8.4 and 5.3 s. But nothing was stolen from it, so this does not show that the change helped, or how the pace behaves on a starved machine. Findings 16 to 18 stayed open.

By reading, the change puts back the rule of `524d031` and alters no test. It decides only how many are offered a batch, and each batch keeps its 24 places. Its comment says too much: above a delay of
120 ms the pace follows the delay at once, so it can grow by more than half, from 62 at 1 s to 319 at 130 ms.

## The crowd's test, replaced

`TestACrowdBehindNginx` [failed once](forty-million-resolvers.md#a-test-that-measured-itself) and was replaced in `6f68a5d`. A reviewer who did not write that change checked it. **The old test was wrong, and the
new one is as strict. Neither stalls the origin on purpose, and finding 19 is what happened when the old one did by accident.**

The promise is 5 requests a statement. The old test credited the 31 statements that the crowd had not fetched to its first phase, and charged their fetching to the outage. In all, the failed run made 133 requests
for at least 37 statements, which keeps the promise. The crowd, the kill, the 8 s and both limits are unchanged. Catching up now draws on what following left of the 5 a statement, and not on the outage's allowance,
so that run's counts would pass; the sum allowed is no larger. Two checks are new: every follower must reach the head, and the counter must see a request for each statement followed. With both counters in series, each saw 54.

| taken out of `halden.conf` | old test | new test |
| --- | --- | --- |
| nothing | passes: 14 for 17 statements, 4 in the outage | passes: 7 for 6, and 2 |
| `proxy_cache_use_stale updating` | fails: 1,338 in the outage | fails: 5,335 |
| `proxy_cache_lock on` | fails: 2,797 for 37 statements | fails: 7,014 for 18 |
| `proxy_cache_min_uses 0` | fails three times: 37, 37 and 36 for 6 | **passes once**, with 27, and fails twice: 38 and 36 |

These are all the runs but the one with both counters, which failed the last row with 36. They were on eight busy cores, without the race detector. The last fault costs 5 a statement, which is the limit itself, so
either test catches it only by the few requests beyond that.

**19. An origin that stalls gets the crowd. Seen in the author's logs; since reproduced and [mended](forty-million-resolvers.md#a-test-that-measured-itself).** When the old counter starved, 1,683 requests for one entry reached it in one run, and 2,748 in another. The starving was the
test's fault, but nginx's answer to it is that of the shipped configuration. The likely cause is `proxy_cache_lock_timeout`: after 15 s those who wait go around the lock. A replica that hangs could do the same.

The author's table agrees with its logs, and the cost of a scattered crowd is real: one run here made 79 requests for 19 statements, in the second row. Three things in that account needed correcting, and have been.

- On four cores with the race detector the new test **failed**, as the old one did: the followers got 16,398 statements of 30,000 in the time allowed. It stopped before it counted, so its log does not show that no entry was asked for twice.
- The run with 1,025 requests for one entry seems to have been read before its end: the logs have the larger counts above. The process had run out of open files too.
- A node that has caught up does not hold certificates only at multiples of 128. It has one for each run of at most 64, and fetches the others in the background or when a reader asks.

## The seventh review

After [the rush](the-last-thirty-milliseconds.md) and [stand-ins](a-busy-zone-on-a-thin-link.md), another reviewer who wrote none of the code repeated the check at `1df149b`.
**The seven public scenarios kept every promise. The new `thin-and-busy` broke promise 5, on a quiet host. No run gave a wrong answer or lost anything.**

The tables of promises are still complete. Since `490df28` none has been added, but one is wider and these have a new way to fail.

| promise | what is new | by |
| --- | --- | --- |
| 5. On time | It now covers a busy zone on a thin link, with its relays lost | record: **not met** |
| 5. On time | Stand-ins are whoever answers first, and they and a new leader's relays are trusted in advance | record, for deaths and pauses only: no run has liars in a busy zone |
| 5. On time | Relays time their reports by the leader's hint, and a piece goes to both unasked | record |
| 1. Threshold | A relay keeps pieces that come before their proposal | record, and reading: they are checked like any other |
| 2 and 3. On disk first | Proposals, which signing records hold, are encoded anew | record, for restarts. That older records still read, by reading |
| 3. Published once | Chunks wait for the leader's link, and repeated offers take turns | record, in `bursts`. No run has a burst on a thin link |
| 5, across an upgrade | `halden/4` and `halden/3` cannot hear each other, so a network that is half upgraded waits. No guide says so | reading |
| Caches | Behind a stalled origin, nginx holds readers for up to an hour | its own test, and in no record |

Each scenario was played once, with the recorder attached: 2,000 real witnesses on one machine of 32 cores. Times are in milliseconds.

| scenario | p50 / p99 / max | floor | covered | late | other violations | stolen | emulator late, p99 / max |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `bursts` | 594 / 1,897 / 1,993 | 171 | 120 | 0 | 0 | 16% | 7.1 / 53 |
| `amnesia` | 325 / 925 / 1,081 | 237 | 150 | 0 | 0 | 3% | 2.3 / 22 |
| `quarter` | 363 / 705 / 762 | 263 | 150 | 0 | 0 | 0% | 0.4 / 18 |
| `liars` | 376 / 718 / 768 | 272 | 165 | 0 | 0 | 0% | 0.4 / 17 |
| `failover` | 333 / 896 / 979 | 231 | 150 | 0 | 0 | 0% | 0.4 / 15 |
| `outage` | 262 / 347 / 347 | 161 | 71 | 0 | 0 | 0% | 0.4 / 17 |
| `lying-authority` | 327 / 460 / 460 | 161 | 28 | 0 | 0 | 0% | 1.3 / 27 |
| `thin-and-busy` | 445 / 3,208 / 3,208 | 163 | 18 | **1** | 0 | 0% | 0.4 / 15 |

That is 1,014 certificates, 14,444 acknowledged changes, 3.6 million pieces and 184,920 lookups. Nothing crashed, and the two checkers agreed on every wait above. `bursts` kept its promises but missed
its aims: its p99 was 11 times the floor, and its batches took 7.7, 13.7 and 20.5 s. The record lacks what the fifth review's lacked, but for the thin link.

**20. A busy zone on a thin link is still late once its relays are lost.** (As found. See [what became of it](#after-the-last-change-1).) The fail-over cost one tick of 1.0 s. But after 500 were paused, all eight remaining ticks waited 1.2 to 3.2 s, with no
sign of recovery; the simulator's worst was 2.1 s. The late one was at 15 s. Only 1,113 witnesses ever signed its first stamp, so it waited 2.7 s for the second, which took 0.4 s. Of those that signed the next
statement, stamped 0.9 s later, 365 never signed that first stamp, though they must have had its statement. So it seems that no ask reached them in a form that they could use, for over two seconds.

That points to the system, not the machine: nothing was stolen, the emulator was on time, no replica stalled, and only 15 witnesses logged a stall during that round. (Another 541 did just after it, which may explain the last tick.)
Links dropped 4,302 packets at their caps. Volleys leave in the order that they were queued, whatever their round, and now share their window with chunks; whether the asks waited there, or were dropped, the record cannot show.
As found, the threat model no longer listed this case among those in which promise 5 is not met.

Another reviewer read the changes since `490df28`, and found three defects. All are mended in `1df149b`, the first with a test of its own.

- A volunteer for stand-in could stretch its deadline to 2.6 s, by claiming a long round trip.
- A relay's vote stored the new hint, `EndsIn`.
- An `Assign` cleared a relay's early pieces.

That reviewer also judged `TestRelaysRushOnlyWhenItCounts` as strict as `TestNearGroupsAreReportedAtLeisure`, which it replaced, once its bar was a fifth fewer reports. It now is.

### After the last change

Another reviewer who wrote none of the code played each scenario once more, in the same way and unaltered, at `803327e`. **All eight kept every promise, but the host took at most 7%.**

| scenario | p50 / p99 / max | floor | covered | late | other violations | stolen | emulator late, p99 / max |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `thin-and-busy` | 489 / 1,030 / 1,030 | 154 | 18 | 0 | 0 | 0% | 0.4 / 10 |
| `bursts` | 292 / 438 / 443 | 171 | 120 | 0 | 0 | 0% | 0.5 / 64 |
| `amnesia` | 314 / 527 / 619 | 237 | 150 | 0 | 0 | 0% | 0.4 / 15 |
| `quarter` | 366 / 661 / 708 | 263 | 150 | 0 | 0 | 0% | 0.4 / 20 |
| `liars` | 402 / 734 / 830 | 272 | 165 | 0 | 0 | 7% | 4.0 / 39 |
| `failover` | 330 / 898 / 1,002 | 231 | 150 | 0 | 0 | 3% | 2.1 / 22 |
| `outage` | 282 / 357 / 357 | 154 | 71 | 0 | 0 | 0% | 0.4 / 18 |
| `lying-authority` | 288 / 422 / 422 | 161 | 28 | 0 | 0 | 0% | 5.9 / 36 |

That is 1,014 certificates, 14,444 acknowledged changes, 3.6 million pieces and 185,223 lookups. Nothing crashed, and the two checkers agreed on every wait above. In `bursts` the p99 was 2.6 times
the floor, and the batches took 4.3, 9.3 and 7.4 s. But nothing was stolen from it, against 16% before, so that gain cannot be put down to the change.

**Finding 20 is mended, as far as one run shows.** After the 500 were paused, two ticks waited 893 and 824 ms, and the other six 489 to 541, where all eight had waited 1.2 to 3.2 s. The worst tick is now the fail-over's.
Links dropped 2,034 packets at their caps, against 4,302, and nothing was stolen from either run. But this is the scenario and the seed that the change was made for, and the change brings no test of its own.
[Its authors' runs](a-busy-zone-on-a-thin-link.md#with-real-processes) took up to 2.1 s, and they say that the state in which direct asks fill the link is harder to reach, not gone.

The tables of promises are still complete. The change decides only who is asked, when, and with how much of the changes. It touches nothing that signs, checks or stores, so it gives a new way to fail only to promise 5.
These were found by reading, and none has been shown in a run.

- While the link counts as thin, a group whose relays fail gets up to two stand-ins before it is asked directly. Liars that answer probes first, acknowledge and then swallow can use up both. No run has liars on a thin link.
- A group that is waiting for a stand-in is not asked directly. If its trusted relay then acknowledges after all, it gets no stand-in, and nothing ends the wait. Should that relay fail next, the group may be left out
  until the next stamp, unless the link stops counting as thin.
- One echo that is 35 ms later than the quorum's round trip makes the link count as thin for 5 s. One far replica, or a starved leader, can do that on a wide link.
- On any link, repeated asks with a large proposal now draw on the same budget as first asks, so more of both may go without their changes.
