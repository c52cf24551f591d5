# The check of the short tick

**The question.** Do the promises hold with the shorter tick, the sum at one replica and the code in lanes? The check was made by someone who had written none of those changes.

**No confirmed change or order was lost, nothing was signed twice, and no wrong zone or false signature was accepted.** Three things were broken, none of them a loss:
[one slow claim](#one-slow-claim), [batches that later changes passed](#batches-that-lose-their-place), and the known halt [F3322](bugs/F3322-an-order-waits-for-an-erased-certificate.md).
Other work kept the machine at a load of 30 to 540 on 32 cores, so **this check says little about time.**

## What is promised

[The list](../checker/promises/README.md) has the brief's promises and the older ones of the documents. These are new or changed.

| promise | how it was tried | verdict |
| --- | --- | --- |
| A certificate is served once most replicas have it on disk. Only the newest can be replaced, and only by one of the same statement | `served-and-wiped`; the same with all replicas wiped and all witnesses killed; blackouts | held |
| A signer has the changes on disk, though its vote only pins the draft | blackouts | held |
| With over 100 witnesses, drafts and their changes go through relays, who may fail or lie | the runs with 110 to 140 witnesses | held |
| A full certificate lasts as long as a replica's disk has it | every recorded run; four runs by hand | held |
| A handover needs consent, and every witness gets the right roster from its difference | `handovers-and-lost-disks`; `ordeal` with `keys` | held |
| By default, no zone is published that the primary never had | signed zones | held |
| A large version is published whole or not at all, and never with a false signature, whoever leads | signed zones | held |
| A network of 0.7.1 is upgraded and rolled back node by node | `rolling`; `ordeal` with `releases` | nothing lost; **late** once with room |

## What was played

Every run has real processes. All but the signed zones, the runs by hand and `lab/upgrade/run` had the independent recorder.

- **A blackout** is `ordeal` with every node on one ext4 image, which is shut down without a flush in each bout. Then none, one or all of the replicas also lose their disks.
- **A signed zone** is signed by Knot, behind a proxy that drops, alters or adds an NS record in some IXFRs, and spoils one signature in some re-signings.
  The leader is killed, paused, cut off, wiped or rolled back during the load, each re-signing, and just after each AXFR begins. Every published zone is then compared with Knot's, record for record.

Those two were scripts for this check, and are not in the repository.

| commit | run | witnesses | result |
| --- | --- | --: | --- |
| c6f8df66 | 30 by hand: certificates, rebuilds, primaries, approvals, power cuts | few | 29 held; F3322 |
| c6f8df66 | `ordeal`: `hasty` 3580, and `releases,zones` 3581 | 130 | held; 81,503 and 14,408 confirmed changes |
| c6f8df66 | `served-and-wiped` and its twin, `two-replicas-forget`, `one-disk-at-a-time`, `handovers-and-lost-disks` | 130 | held |
| c6f8df66 | `rolling` | 130; 140 | 2 ticks late, starved; held. At 130 the script upgrades only 120 witnesses, so version 8 never came |
| c6f8df66 | `leader-carousel` | 130 | 83 of 83 ticks late, and batches stalled, at a load of up to 300. In the simulator none is late |
| c6f8df66 | `liars`; `busy-amnesia` | 130 | 12 late, and two witnesses left out of four full certificates; 7 late. Both were starved, and held at cb14d19d with more room |
| c6f8df66 | signed zones of 100,000 and 5,000 delegations | 7 | The last zones were Knot's. The script asked for the earlier ones by a wrong date, so those were not judged |
| 2eddf03b | the same, from new seeds | 7 | held: 33 zones, against 54 false IXFRs |
| cb14d19d | `leader-carousel`, beside 0.7.1 | 130 | 6 ticks late, starved. 0.7.1 had 13, and gave 24 old heads |
| cb14d19d | `leader-carousel`, with more room | 130 | none late; **2 batches passed** |
| cb14d19d | `ordeal`: `zones,members,keys` 3582 | 110 | 11,325 confirmed changes, 2 handovers; **5 changes passed** |
| cb14d19d | blackouts 3583 and 3584 | 14; 110 | held: 25 cuts, 25,078 confirmed changes |
| cb14d19d | `lab/upgrade/run` | 140 | **3 ticks late** |

**After the last fixes,** at fbe5ffcd and on four cores, nine runs of nine held:
`served-and-wiped`, `liars` and `handovers-and-lost-disks` with 130 witnesses, `rolling` with 120, blackout 3590 with 110, `ordeal` with `zones,members,keys` 3591 and 14,
a signed zone of 100,000 delegations, `rebuild-stamped` and `lost-full-certificates`.

## One slow claim

In the upgrade, on cores that were 56% busy, the leader of 0.7.1 was killed just after its stamp. Both standbys, one of each release, began a hand-down. The older one led, and resigned 1,122 ms after the tick.
The first replica, now upgraded, claimed at 1,131 ms and led only at 3,438, though witnesses had served the statement by 1,050. Three ticks took 3.0 to 3.5 s, which breaks promise 5.

**The cause is not known.** The wait equals a fetch's `silentAfter` plus `lackingFor`, but the claim's fetches are asked again after 300 ms, so that guess does not explain it.
The first 18 s of the scenario were then played 16 times with cb14d19d and 16 times with 778bb433, and no tick was late. [F3702](bugs/F3702-a-replica-that-had-just-started-claimed-first.md) has what was found later.

## Batches that lose their place

With a new leader about every 4 s, two batches of 15 KB were each dropped from the queue some ten times, while later changes got through. They were published once, after 44 and 48 s.
That is the price of a queue that no leader inherits, and [the last check](the-check-of-fewer-mechanisms.md) saw it too. The five in `ordeal` were not traced.

## The code in lanes

Both pieces were read, and no fault was found. Each was then held against the libraries.

| test | inputs | result |
| --- | --- | --- |
| `TestNoFalseSignatureWithChosenScalarsIsProved` | 357,000 signatures under 600 keys: extreme digits, equal and opposite halves, sums at infinity, r and s near 0, n and p, in mixed batches of 0 to 34 | None of 140,290 false ones was proved. Of 216,710 true ones the lanes proved 215,006 and the portable code 204,258. The rest go to `crypto/ecdsa` |
| `TestLanesAndBlstAgreeOnOddKeysAndSignatures` | 60,000 cases: extreme secrets, the identity, points of order 3, keys off the curve or outside the subgroup, x + p, flipped bits | The 55,049 whose keys load got the same verdict both ways, and the right one |

Each test fails with two planted faults, such as no check for infinity, or none of the subgroup.

## Not checked

Runs of 2,000 processes; the guard and the resolvers; standing consent, closing a log, the monitor's alerts and outside witnesses; `believe_ixfr`; a zone that is kept in pages; the other runs of `checker/promises`.
A fault is timed by the clock, so nothing shows how often one fell between a certificate's service and its hold.
