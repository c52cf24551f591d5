# The closing check

The new tree and stream, the gate, back-pressure, tokens, full certificates, pruning, upgrades and promise 7 all came after
[the independent review](independent-review.md). Someone who wrote none of them listed the promises again from the documents, taught
[`review/`](../checker/README.md) to check them, and played it with real processes: while the code was changing, and again once it had stopped, at 272f203.

Another such reader did it all again after the last changes. That pass comes first here, and [the earlier one](#the-check-at-272f203) follows.

**At the end, no client was given a false statement, record or zone, and no change was lost within the stated limits. But three of the nine runs of 2,000 had late ticks:**
`bursts`, `handover` and `busy`, each while the one machine was full. All 32 small runs held, or failed only as they are meant to.

## The last check

The whole of [`review/closing`](../checker/README.md) was played at b52908a, in 29 minutes on 32 cores. The last fix, 7e26e5a, changes only what a replica
answers while it lacks full certificates, and after it the 19 small runs that bear most on that were played again.

Listing [the promises](../checker/promises/README.md) afresh added a rebuild under load, liars who falsely confirm segments (`false-holders`), floods during an upgrade and a
handover, a leader with a lossy link, a limited token that tries NS at a wildcard, and three rules of caching.

### What it found

| what | how it showed | now |
| --- | --- | --- |
| **Promise 5 failed when only the leader's link turned bad.** It noticed too late | `sick-leader`: 4,108 ms. Simulated, 1 seed in 80 was late, and 4 in 30 at 330 ms and 35% loss | [Fixed](a-leader-with-a-bad-link.md): 1,922 and 2,065 ms |
| **A follower that was merely behind deposed the leader,** and said that its log had gone back in time | one line in the log of a starved `busy`. The leader had compacted the entry whose term it should have sent | fixed, with a test |
| **A wiped replica denied full certificates of the last hour,** for up to 99 s. It fetches 50 a second | the first whole `hour`, at e3af817: 8 answers of 404. None was lost: all 781 that were asked for after 59 minutes were served | It says 503 meanwhile, which the check allows for 3 minutes |
| **`handover` at 2,000 had 4 late ticks,** from the first after the handover. A signer that was 4 s behind answered 404 | The emulator was 150 ms late, and twelve `halden roster approve` ran beside witnesses of the lowest priority. With 1,000 witnesses it held: 1,075 ms | **Open.** It is probably the machine, but no handover has been shown to be on time at 2,000 |
| **`bursts` at 2,000 had 8 late ticks,** during the batches. 142 times, a sound witness was left out of four full certificates in a row | The emulator was 428 ms late, and witnesses logged 9,791 stalls | **Open** on one machine. [Separate ones](../docs/real-machines.md) have carried larger batches, with fewer witnesses |
| **`busy` at 2,000 had 2 late ticks,** and 175 witnesses so left out. Half of the changes waited over 7.6 s, and over 1% were still waiting at the end | 85% busy, with 14,514 stalls | A stated limit of one machine |
| With all the replicas at 300 ms and 10%, a tick took 13.2 s | `barely-able`: the lead moved three times in 13 s | The threat model says so. It said 7.3 |
| A replica that is behind answers 401 for a token that is a second old | once, on starved cores | Open. No document says how soon a new token is good |

### Every run of the last check

A figure is the worst wait of a covered tick in milliseconds, with the number of late ticks in brackets. Bold means that the check failed.
The rehearsal was at 3b353b2, with three runs at a time on four cores, and 60 witnesses in the place of 2,000.

| run | witnesses | rehearsal | d859d10 | b52908a | 7e26e5a |
| --- | --: | --: | --: | --: | --: |
| `operate` | 20 | held | held | held | held |
| `operate-unbound` | 20 | held | held | held | held |
| `registry` | 10 | **broke** | **failed** | held | held |
| `registry-unbound` | 10 | held | **failed** | held | held |
| `members` | 10 | held | held | held | held |
| `rebuild` | 10 |  | expected | expected | expected |
| `policies` | 24 | held | held | held | held |
| `handovers` | 100 | **21,734 (20)** | **17,045 (27)** | 919 | 924 |
| `all-at-once` | 40 | **8,847 (46)** | 1,520 | 1,529 |  |
| `barely-able` | 40 | **9,023 (22)** | 3,768 (12), expected | 13,180 (13), expected |  |
| `busy`, flooded | 40 | **never (65)** | 477 | 543 |  |
| `busy-amnesia`, flooded | 40 | **7,587 (14)** | **never (86)** | 1,007 |  |
| `busy-amnesia` | 40 | **never (99)** | 876 | 908 | 986 |
| `busy-shifts` | 40 | **never (47)** | 877 | 892 |  |
| `churn` | 40 | 918 | **8,378 (30)** | 944 | 868 |
| `false-holders` | 40 |  | 1,453 | 1,480 |  |
| `five-far-replicas` | 40 | **119,673 (109)** | **17,154 (35)** | 1,877 | 2,884 |
| `follower-faults` | 40 | 1,855 | **13,553 (6)** | 1,848 | 1,524 |
| `forgetful-majority` | 40 | 459, expected | **573** | 275, expected | 283, expected |
| `handover`, flooded | 40 |  | 767 | 778 | 782 |
| `lossy-leader` | 40 |  | 1,698 | 1,842 |  |
| `lying-authority` | 40 | 356 | 701 | 262 |  |
| `lying-leader` | 40 | 872 | **never (3)** | 670 |  |
| `mixed-liars` | 40 | 2,853 | **16,821 (23)** | 822 |  |
| `one-replica` | 40 | 117, expected | **328** | 36, expected | 35, expected |
| `outage`, flooded | 40 | **never (64)** | **34,996 (22)** | 352 |  |
| `outage-with-amnesia` | 40 | 1,594 | **14,149 (9)** | 385 | 438 |
| `outage` | 40 | **19,549 (27)** | **24,504 (15)** | 304 | 337 |
| `sick-leader` | 40 | **4,108 (2)** | **15,332 (20)** | 1,922 | 2,065 |
| `slow-ticks` | 40 | **18,097 (9)** | **15,254 (5)** | 571 |  |
| `slow-witnesses` | 40 | **3,886 (4)** | 1,902 | 1,921 |  |
| `upgrade`, flooded | 40 |  | 971 | 773 | 867 |
| `failover` | 2,000 | 2,897 | 963 | 951 |  |
| `amnesia` | 2,000 | 1,471 | 2,201 | 583 |  |
| `quarter` | 2,000 | 979 |  | 962 |  |
| `liars` | 2,000 | 1,094 |  | 660 |  |
| `bursts` | 2,000 | 745 |  | **4,515 (8)** |  |
| `handover` | 2,000 | **1,028** |  | **5,378 (4)** |  |
| `upgrade` | 2,000 | 865 |  | 1,423 |  |
| `schemers` | 2,000 | **7,699 (13)** |  | 1,167 |  |
| `busy` | 2,000 | **never (70)** |  | **3,827 (2)** |  |

The stolen share was 1.6 to 4.1% in the small runs at b52908a, 0.5 to 2.8% in the large ones, and 2.8 to 4.7% at 7e26e5a. Over 3%, take a figure as an upper bound.
The pass at b52908a held 193,149 acknowledged changes and 49,161 refused ones against the log, with 44,275 answers of 429, 11,433 certificates, 9 handovers and 326 zones from BIND.

- **At d859d10, 16 small runs failed,** and the pass was stopped in its third large run, since the product had to change. It had 22 runs at once, and other builds and tests ran beside
  it. Nodes of all runs stalled in the same seconds, for up to 15 s, and those seconds match the builds. Besides late ticks there were 404s from replicas that were behind, full certificates that were missing or of another stamp after unplanned
  changes of leader, a token lost with a lone replica, and two runs that met no broken zone. Three runs ended with acknowledged changes unpublished, which the check calls lost. No later change had passed any, so we take them for a backlog.
  The script now plays 13 at once. No scenario, seed or limit was changed for that. Whether 22 would hold on a quiet machine is not known.
- **In the rehearsal** the machine was suspended four times, for 13 to 89 s, which spoilt both runs with handovers, both of `outage`, `slow-ticks` and `five-far-replicas`. Nine others were starved, and `registry` met a port in use.
  The lab writes down when a fault was due, and a suspended or starved lab brings it later. So the check also reported lost changes at the end of a backlog, signatures during a sit-out, and acknowledgements with too few replicas.
  In the two cases that we followed through the nodes' logs, the node had been restarted 35 and 86 s late. The check now prints the recorder's longest silence.
- **Alone on those four cores,** between b3f957d and b3a9002, seven of the starved nine were played once more. `barely-able` was as expected (4,743), and the rest held: `schemers` (305), `busy` (562; flooded, 725), `busy-amnesia` (1,077), `all-at-once` (1,595) and `slow-witnesses` (1,930). So did
  `handover` (837; flooded, 741), `upgrade` (800), `false-holders` (1,469) and, at 148dbbf, `registry`. `rebuild` was as expected. A first `hour` was given up after the suspensions.
- **Three faults were the check's own.** The flooded upgrade failed because the old release was held to the new rule on wildcards; without that rule it held (1,274). `false-holders` broke twice, under names that the lab's scenarios already had.
  And when the time in which a full certificate may be lost was cut from 15 s to 6, `forgetful-majority` was blamed for what its rollback had taken. A rollback of all replicas has its 15 s again.

### The fault tests that were changed since 272f203

| test | verdict |
| --- | --- |
| `TestTheTreeReturnsWhenTheLossEnds` | **Looser,** and the commit did not say so: its premise fell from 240 proposals to 81. It passes as it was, so that is back. Under 21 seeds of 40 the old premise would not hold, since the leader hurries only some rounds |
| The emulator's `TestCaps` | As strict for its purpose. It takes the longest wait, and not that of the last packet to arrive. `TestCuts` now runs across shards too |
| `reading.txtar`, with `--max-age 1h` | As strict. Its logs never tick, and the case of a stale head is unchanged. No line of it now uses the default age |
| `byhand.txtar`; the ports of `deploy` and of the scripts; `TestAWrongRosterIsOneError` | As strict. The first waits for the same warning, and the last ignores only the digits of the port |
| `TestAReplicaThatIsNotListed…`, the stream's round trip and forgeries, `TestInstalling` | As strict or stricter: the same limits, with more cases |
| The tree's conversation of a fail-over | Stricter: the relays are trusted after one round, and not four |
| The lab's last fetch | Looser by just the witnesses that a handover has dropped, which owe nothing. It had also taken signers by the wrong roster |
| The simulator's replicas read every 4 ms; a liar answers the question that it was asked | Both make runs harder |
| The emulator has a shard for every eight nodes | It changes no delay, loss or cap, and two new tests hold that |
| `lab/upgrade/run` | It goes to this tree, and not to a made-up release. That is the real upgrade, but the made-up kinds of change are not played while the versions differ |
| The lab's checker and scenarios | Only names changed in the first. No existing scenario changed |

### What is still unchecked

- [The list of promises](../checker/promises/README.md#not-checked-here) has what no run of `review/` checks.
- `hour` held at 7e26e5a, with 774 full certificates served after 59 minutes. The other 13 small runs, and the large ones, were not played after that fix.
- On one machine: a handover, large batches or a busy zone on time with 2,000 witnesses. Power cuts are in [the runs on real machines](../docs/real-machines.md).
- Each run was played once at a commit. `sick-leader` had held in both earlier passes, so a fault that shows in one run of ten can still be there.

## The check at 272f203

At that commit no client was given a wrong answer. Changes were lost, and ticks were late, only in the three scenarios that go past the stated limits on purpose.

### What was promised, and not checked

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

### What it found

| what | how it showed | now |
| --- | --- | --- |
| **Promise 5 failed when witnesses came back to a busy zone.** They replayed about 3 statements a second | A wiped witness answered 503 for over 30 s. `busy-shifts` was written to make that matter: 11 late ticks, the worst 12.1 s; simulated, 9, and as many before the stream | Fixed: 968 ms. [A large zone or a slow path](../docs/on-time.md#coming-back) is still too slow, and the promise says so |
| **Promise 7 failed in a resolver's first minute.** It was ready while its DNS server had no zone | once in a record; then for 55 s with no DNS server at all | fixed |
| **A full certificate lacked a signer of the first** | statement 133 of `amnesia` | fixed; not seen again |
| The specification said of 429 that asking again is no use | by reading | fixed |
| After a handover the lab asks witnesses that have left, and calls their 404 a loss. Nor does it know that a handover lengthens a sit-out | every run with handovers; one tick of 3,170 ms in `amnesia` with two, at which too few were able | the first is fixed. The second is open, and errs on the strict side: no scenario of the lab has a handover |

### Every run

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
| `checker/operate` | held | held |  |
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

### The fault tests that were changed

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
