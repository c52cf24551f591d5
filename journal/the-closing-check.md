# The closing check

The new tree and stream, the gate, back-pressure, tokens, full certificates, pruning, upgrades and promise 7 all came after
[the independent review](independent-review.md). Someone who wrote none of them listed the promises again from the documents, taught
[`review/`](../review/README.md) to check them, and played it with real processes: while the code was changing, and again once it had stopped, at 272f203.

At that commit no client was given a wrong answer. Changes were lost, and ticks were late, only in the three scenarios that go past the stated limits on purpose.

## What was promised, and not checked

| the documents say | the record now has |
| --- | --- |
| A refusal changes nothing, and neither does a 429 | changes that break the zone; floods in which each change is sent only once |
| A token keeps to its names. Once `revoke` returns it is no use, even at a replica that was cut off | false, misplaced and just revoked tokens, at every replica |
| Changes to a name keep their order, batches too; signers serve them | a batch among every eight changes; old payloads from any node |
| Every statement has a full certificate, which lists all who answered and is kept | every replica's answer for each, held against the first and against the audit logs |
| A DNS server holds a cosigned snapshot, and `/readyz` speaks for it; a policy is never relaxed | BIND's whole zone and `/readyz`, each second, under `signers 17` of 20 |
| The roster changes by consent | handovers under faults. Until now only planted ones had met that check |
| A pruned node redirects to the same path; a 404 is never cached | the headers |
| An upgrade halts nothing | the rolling upgrade, with the recorder attached |

There are 31 more planted cases. Still unchecked here: policies by name or country, the archive behind a redirect, TLS, Unbound, a signed zone
that changes, and that a full certificate lasts its whole hour.

## What it found

| what | how it showed | now |
| --- | --- | --- |
| **Promise 5 failed when witnesses came back to a busy zone.** They replayed about 3 statements a second | A wiped witness answered 503 for over 30 s. `busy-shifts` was written to make that matter: 11 late ticks, the worst 12.1 s; simulated, 9, and as many before the stream | Fixed: 968 ms. [A large zone or a slow path](../docs/on-time.md#coming-back) is still too slow, and the promise says so |
| **Promise 7 failed in a resolver's first minute.** It was ready while its DNS server had no zone | once in a record; then for 55 s with no DNS server at all | fixed |
| **A full certificate lacked a signer of the first** | statement 133 of `amnesia` | fixed; not seen again |
| The specification said of 429 that asking again is no use | by reading | fixed |
| After a handover the lab asks witnesses that have left, and calls their 404 a loss. Nor does it know that a handover lengthens a sit-out | every run with handovers; one tick of 3,170 ms in `amnesia` with two, at which too few were able | open. No scenario of the lab has a handover |

## Every run

The figure is the worst wait of a covered tick, in milliseconds. Bold means that the check failed. The first pass was at c6f1d05, or 797d2f7 for
the last two rows, `busy-amnesia` and `busy-shifts`. The small runs had 40 to 200 witnesses (`operate` 20), shared 32 cores with each other and with other work, and kept their data in memory.
Those of 2,000 had a disk.

| scenario | first pass | last pass | last pass, 2,000 |
| --- | --: | --: | --: |
| `failover` |  | 902 | 924 |
| `amnesia` | **407** | 340 | 624 |
| `outage` | 332 | 344 | 1,451 |
| `liars` | 820 | 635 | 911 |
| `lying-authority` | 291 | 306 |  |
| `bursts` | 396 | 638 |  |
| `quarter` | 676 | 753 | 1,011 |
| `schemers` | 443 | 302 |  |
| `busy` |  | 327 |  |
| `busy`, flooded | 1,156 | 1,755 |  |
| `failover`, with two handovers | 954 | 902 |  |
| the rolling upgrade | 755 | 733 |  |
| `review/operate` | held | held |  |
| `all-at-once` | 1,482 | 1,451 |  |
| `barely-able` | **8,372** | **7,330** |  |
| `busy-amnesia` | **1,370** | 1,105 |  |
| `busy-shifts` | **12,079** | 968 |  |
| `churn` | 919 | 865 |  |
| `five-far-replicas` | 1,952 | 2,291 |  |
| `follower-faults` | 1,324 | 1,311 |  |
| `forgetful-majority` | **304** | **303** |  |
| `lying-leader` | 667 | 692 |  |
| `mixed-liars` | 874 | 1,039 |  |
| `one-replica` | **68** | **48** |  |
| `outage-with-amnesia` | 383 | 418 |  |
| `sick-leader` | 854 | 2,212 |  |
| `slow-ticks` | 571 | 584 |  |
| `slow-witnesses` | 1,955 | 1,912 |  |
| `busy-amnesia`, flooded | **1,177** | 1,022 |  |
| `outage`, flooded | 1,451 |  |  |

- **Expected, and alike in both passes.** `barely-able` has 13 late ticks, from the moment when all three replicas are at 300 ms and 10%. The worst is 7.3 s, where the threat model speaks of about 4.
  `forgetful-majority` loses 4 changes and `one-replica` 3, as every replica is rolled back. The one replica's full certificates go with its disk, and in the first pass two changes that were sent again came out of order.
- **With 2,000** there was time for five scenarios. `busy` and `schemers` were not among them, and both were late on an earlier commit (below), so this check does not show that they are on time at that size.
- **The other bold figures** are the findings above. Both runs of `busy-amnesia` had the long 503s, and no late tick.
- **The last pass's small runs** held 150,489 acknowledged changes and 18,649 refused ones against the log, with 15,666 answers of 429, 8,428 certificates, 4 handovers and 345 zones from BIND.
  `operate` met no redirection that time, so it was played once more with ten times the reads. It met 34, and held.

The runs that are not in the table:

| commit | run | result |
| --- | --- | --- |
| 162b521 | `failover`, `outage`, with the old checks | held |
| bd0c133 | `liars`, and `failover` with handovers and BIND, on a shared disk | Both stopped in the same 8 s, in which replicas logged stalls of up to 5 s: 11 late ticks each, and three 404s from a replica that was behind. The second also showed the fault of `/readyz` |
| bd0c133 | `busy`, flooded, on that disk | 2 late ticks, and a full certificate lost, as a stalled leader handed over |
| bd0c133, c6f1d05 | `operate` twice, and the upgrade once | did not finish, by faults of the way in which they were started |
| 797d2f7 | `operate` | held |
| 1379952 | `failover`, 2,000 | held: 907 ms |
| 84cb58c | `schemers`, 2,000 | **16 late ticks,** the worst 5.4 s, and sound witnesses left out of full certificates. The machine was 85% busy, and witnesses logged 20,611 stalls |
| 84cb58c | `busy`, flooded, 2,000 | **59 late ticks,** the worst 8.6 s, at 92% busy with the emulator 220 ms late. Witnesses were left out, and one still answered 503. About 2,600 acknowledged changes were unpublished at the end, some after 40 s, which both checkers call lost. No later change had passed any of the recorder's 589, so we take them for a backlog |
| 49dd74b | `operate`, `busy-shifts`, `busy-amnesia` plain and flooded, `amnesia` with handovers and BIND | held, but for the tick of 3,170 ms above |

**A wrong guess.** The 503s looked like the sit-out, which lasts about as long. But the witness went on answering so after its sit-out had ended.

## The fault tests that were changed

Each was read against its form at 86df341.

| test | verdict |
| --- | --- |
| The tree's `TestLossCostsNoSecondRoundTrip` and `TestTheTreeReturnsWhenTheLossEnds` | **Deleted without a successor,** and the first failed on the new tree in 13 rounds of 20. Both are back with their limits, and the tree was fixed. Under 40 other seeds the first passes every time. The second keeps both limits every time, but misses its premise, that the leader asks everyone in heavy loss, under 15 |
| A batch among dead and forging suppliers; among suppliers that trickle | **Deleted without a successor.** Both are back, for the stream, with the same sizes and limits |
| The resolver's `reaches` | **Looser:** it took a refusal for success, for some 30 callers. It is strict again |
| A gang's bursts, cut from 128 MB to 10 | **Weaker,** and cut after a failure. We accept it because L7, which is older, leaves out whoever fills the leader's link. Promise 5's own table does not say so |
| `TestMalformed`, `TestMalformedMessagesShutOut`, `FuzzDecode` | Looser by just what upgrades need: unknown kinds, and 128 bytes at the end. Each has a new test of that |
| `TestOverloadPasses` with 20 delegations | As strict: the old simulator gave it 20 names. Witnesses that all load a real zone on one core were not tested then, and are not now |
| `full_left_out`, and the test of 180 signers | Both are new, so nothing was weakened. A former liar's absence goes unmeasured, by `review/` too |
| The simulator's order of a flooded inbox, its client that waits for a large change, and its shut-out | They follow the product, and change no limit. The client's makes batches slower |
| The tree's and the directory's other tests, those of previews (now segments), of fetching and of vetting a roster | As strict. A new network gets 8 rounds to settle, where it got 6. Tests of probes, lulls, stand-ins, offers' pace and `lab/cosi` went with their mechanisms |
| `TestABacklogIsWorkedOffAndNewChangesPassIt` | Half as many changes, but each of 14 names, and it now demands the order. As strict |
| `TestLogNeverLosesARecordQuietly`, `TestUnfinishedMessagesAreBounded`, `TestABrokenZoneIsHeldBack`, `TestFollowingKnot`, the three mutants that moved to the thinker | Stricter. Those mutants must now cause a second signature, and not only break a rule |
| Tests that became benchmarks, or need `-large` | The same limits, and CI runs them all. `go test ./...` alone no longer does |
| Tests that now wait for an event; `TestSubmit`, `TestTransfers`, `TestChangesThatWouldBreakTheZone`; `FuzzAggregates` | As strict. The last wrote into its own input |
| The vectors for G2, for encoding to the curve and for `expand_message` | Removed. The product uses the first two nowhere, and the vectors for G1 cover the third, now in both libraries |
