# Seats

## The problem

A witness that has lost its disk must not sign a number that its key may have signed before. In cb358474, which is "today" below, it waits for a certificate that is stamped 15 s after its start, and for 16 statements more: some 33 in all.
It then gives [a notice](notices-of-incarnation.md) to a threshold of its peers, one by one. So does a copy that its mirror has mended.

- 300 such witnesses of 2,000 make 420,000 exchanges, which starve a crowded machine ([F2901](bugs/F2901-notices-starve-a-crowded-machine.md)).
- Disks that are lost in turn stop the log once 601 sit out together ([F130](bugs/F130-restored-disks-stop-the-log.md)). At 33 statements that takes 18 disks a second, and at 10 it takes 60.
- Notices rest on peers, who may lie or forget ([F2622](bugs/F2622-earlier-releases-leave-no-notice.md), [F2627](bugs/F2627-an-old-keeper-answers-before-its-sample.md)).

## The first design, and what broke it

> Every signing record has a name. A record signs number N only if certified statement N − 8 gives that name the witness's seat.

That is Lamport's reconfiguration with a lag. The log was to hold a table of seats, with its differences and its new root in each statement that changed it. Witnesses would check each request before they signed,
and every answer would name its record. An import, or a mended copy, would sign on under its old name while it asked for a new one. Notices, the clocks and the sit-out were to go, and all three bugs to end.

The rule itself holds. [The model](../model/seats) breaks the rest in three places. Each name is a case that `model/check NAME` tells step by step.

| the design said | what happens | case |
| --- | --- | --- |
| A mended copy or an import signs on under its name | Two folders then have one name, and the authority need never enter the request for a new one. The copy signs, the machine boots, the first folder is put back, and signs a rival. **Today's notices stop that, so the design was weaker than today.** To make such a record wait for a seat stops a log that needs it | `a-mended-copy-signs-at-once`, `an-import-signs-at-once`, `a-mended-copy-waits-for-a-seat`, `an-import-waits-for-a-seat` |
| Only a statement that changes seats has the root | A witness that jumps cannot tell the newest root from an earlier one. It is exact only with a root in every statement | `a-jump-that-no-peer-corrects`, `root-in-every-statement` |
| The sit-out by the clock goes | A leader of cb358474 enters no request, so a witness would never sign again under it. While that sit-out exists, a dishonest leader can choose it | `only-a-seat-ends-a-sit-out`, `a-sit-out-by-the-clock-that-no-peer-shows` |

So **no table ends F2622.** Two imports of one export differ only in their random numbers. Something must choose between them before either signs: the log, which may be waiting for that very witness,
or the peers, who may lie. `a-second-import-that-no-peer-shows` breaks with a root in every statement too.

## The rules that hold

A record's name is its incarnation, and its request is its notice. The log carries that to a threshold in one statement, and proves by its number how far the key can have signed.
[`rules.go`](../model/seats/rules.go) has the rules under these numbers.

1. A record that is empty, damaged or a copy sits out, and takes a new name. So does one that is restarted while it sits out.
2. It asks for the seat once its sample has answered, and it has seen the log go on. So a mistaken start cannot unseat a folder that the log needs. Until then, one that began empty leaves the mirror as it found it.
3. If certified statement K has its request, it signs once its head is K + 7. No other record can have signed K + 8 without passing K.
4. A record sits out once a statement or a peer shows it another's request, unless that is an earlier one, or its key has not signed it. So nobody need check a request before signing, and neither a forgery nor a replay can unseat anyone.
5. Whoever signs a statement keeps its requests, and shows each to any folder of that key that starts. A record believes that only once two thirds of its sample show it its own, and otherwise tells its peers itself.
6. An import, or a mended copy, is an **heir**. It has every vote and needs no wait, but takes a new name. It signs once a threshold keep that: by a certified statement and a second answer of its sample, or else by its own notices.
   A mirror mends no copy of a later record than its own.
7. No record promises or keeps anything for the authority until a threshold keep its name.
8. The statement after a handover has no request. A handover counts only on witnesses that could sign.
9. While no leader enters a request, today's sit-out ends by the clock. No file changes its format, so a witness can be rolled back at any time.

The model found three of these. Each was missing from the first draft of the rules.

| what was missing | the story | case |
| --- | --- | --- |
| the second answer, in rule 6 | Two imports take names of one rank. The second jumps over the first's request, reads its own, and signs. The first returns, reads its own, and signs | `an-heir-does-not-ask-again` |
| the mirror's name, in rule 6 | The first folder starts after a boot, and leaves a mirror. That vouches for a backup of the second. Today a mirror that has been idle for 15 s is doubted, which is less than a sit-out and more than a seat takes | `an-earlier-mirror-vouches` |
| rule 7 | A new record keeps a draft. The first folder returns, no peer has a notice yet, and it answers a claim without that draft. An honest authority stamps twice. **Today's keeper has no such rule** | `keeps-before-it-is-seated`, `an-heir-keeps-at-once` |

## What they cannot do

All of these are so today as well. Each takes a second folder of the key, or a snapshot, and has a case that must fail.

| a key can sign twice, or a keeper forget, if | case |
| --- | --- |
| a snapshot is restored and nothing shows it ([F36](bugs/F36-an-old-disk-signs-twice.md)) | `a-silent-snapshot` |
| no sampled peer shows an heir's name | `a-second-import-that-no-peer-shows`, `a-mended-copy-that-no-peer-shows` |
| none shows a new record's, and the first folder jumps over the request, or the sit-out ended by the clock, or the folder answers a claim | `a-jump-that-no-peer-corrects`, `a-sit-out-by-the-clock-that-no-peer-shows`, `a-displaced-keeper-that-no-peer-corrects` |
| a second folder is stopped before a threshold know it, the first runs, and the second returns | `a-folder-that-stopped-before-it-was-known`, `a-sit-out-that-stopped-before-it-was-known` |

## What was weighed

| option | gains | costs | |
| --- | --- | --- | --- |
| **requests in statements, and no table** | 10 statements in place of 33, and no exchanges. A folder that reads every statement needs no peer's word | It deletes nothing until the clock's sit-out can go | **chosen** |
| a table, with its root in every statement | The third line above, for signing, once the clock's sit-out has gone. The model holds | No statement is ever empty again, and today's `halden follow` counts changes in each. Every node must keep and fetch the table, and no log goes on without it. A leader could not be rolled back | not before the clock's sit-out has gone |
| answers that name their record | The third line above, for the keeper. The model holds, with the present seat alone: the recall makes a lag needless | It needs the table at the leader, and a field in five messages | with the table |
| notices to a fixed circle of peers | 64 exchanges in place of 1,400 | The authority hands out the addresses, and can keep a witness from its circle | only reasoned |

## What was built

| where | what |
| --- | --- |
| [`seats`](../internal/protocol/seats) | The bar, the form of a request in a statement, and the leader's queue. A request takes 87 bytes. A statement carries 224 at most, and a witness gets 8 entered and then one in 64 statements, so 500 liars add 700 bytes to each |
| [`witness/announce/seat.go`](../internal/protocol/witness/announce/seat.go) | Asking, reading each statement for its own key, and the second sample. An heir among up to 64 peers tells them itself, as before. Among more it waits for the log, unless that stands still for 3 s or passes 8 statements without its request |
| [`witness/notices/carried.go`](../internal/protocol/witness/notices/carried.go) | Signers keep the notices in their votes, and file them when they settle. A signature is checked only then, or when it is shown. To check 300 at each of 2,000 witnesses in the round would take 30 s of CPU |
| [`authority/seats.go`](../internal/protocol/authority/seats.go) | The leader sends the requests as a segment of their own, once it speaks version 8. A standby fetches such a statement's changes by their digest |

There is one new message, and no new file. Where no disk is lost, nothing new is sent and no random number is drawn.

**A hole in the first build** was found by a model that read it. The record took a certified request for proof that its signers kept the notice. Signers that run cb358474 do not, and only the leader looked at the versions.
That was weaker than today, so rule 5 got its second sentence. The model had missed it because its peers always kept what they signed: `old-signers` and `nobody-keeps-the-seats` now play that.

## What it measured

These are single runs. All but the last are simulated, with the witnesses on 16 cores where there are 2,000.

| | before | with seats |
| --- | --- | --- |
| [400 disks a minute](../checker/findings/scenarios/disks-lost-all-the-time.json) of 2,000: the median witness signs again after | 33.0 s | 10.0 s, and nine in ten within 11.0 s |
| the same: the worst tick; a witness's CPU a statement; packets | 790 ms; 4.5 ms; 6.0 million | 339 ms; 3.8 ms; 4.7 million |
| `amnesia` with 2,000, of which 300 are wiped at once: the last signs again after | not played | 13.1 s, with no tick late |
| `amnesia` with 100: the last wiped witness; the median of all, half of which are mended copies | 33.1 s; 1.0 s | 11.1 s; 3.0 s |
| `many-restores-on-few-cores` (F2901) | ticks are late | none is |
| `five-replicas-across-a-boot` (F130) | stops for good | no tick is late |
| `handovers-under-fire` (F130) | stops for good | goes on. One tick is late, since the simulator's client waits 2 s at a paused replica. None is without that wait |
| `witness-rollback-storm` (F130) | stops for good | stops for good |
| 80 processes that go from cb358474 to this release, back and forth, while 16 are wiped and 12 restored | | no tick is late. Under version 8 a wiped one signs the 11th to 13th statement after its start |

**It costs** a mended copy among over 64 peers about 2 s more, and 8 statements more under a leader of cb358474.

## With 2,000 real processes

F2901 was found with real processes, and the simulator has been kinder than they are. So 0.7.1 (cb358474) and 0.8.0 (248d6c84) played the 400 disks a minute in turn, on a quiet AMD EPYC of 32 cores. These are all the runs, in their order. Times are in ms, and p99 is also the worst.

    go run ./cmd/halden-lab run checker/findings/scenarios/disks-lost-all-the-time.json --data DATA --out out/disks

| release | late ticks of 90 | p50 | worst | a change's p99 | CPU a statement: a witness | the leader | cores busy, % |
| --- | --: | --: | --: | --: | --: | --: | --: |
| 0.7.1 | **46** | 3,002 | 8,667 | 11,129 | 9.8 | 624 | 69 |
| 0.8.0 | 0 | 359 | 946 | 2,120 | 7.2 | 251 | 58 |
| 0.7.1 | **41** | 2,908 | 7,037 | 9,549 | 9.1 | 598 | 69 |
| 0.8.0 | 0 | 368 | 859 | 1,981 | 7.3 | 261 | 59 |
| 0.7.1 | **27** | 2,523 | 6,198 | 8,732 | 8.4 | 530 | 69 |
| 0.8.0 | 0 | 337 | 1,152 | 2,326 | 7.0 | 235 | 55 |

The lab found no other broken promise. Under 0.7.1 the wait rose from the 16th tick on, just after the first restores within a boot.

Each run has 500 lost or restored disks. The next table counts statements, from the last one stamped before the witness started again to the first that it signed. They come from `faults.jsonl` and `releases.jsonl` in the run's `history/`.

| release | wiped | restored across a boot | restored within one | took over 12 | had not signed at the end | hit again before it signed |
| --- | --: | --: | --: | --: | --: | --: |
| 0.7.1 | 30–40 | 15–38 | 4–34 | 363 | 87 | 29 |
| 0.8.0 | 11–12 | 10–12 | 2–11 | 0 | 0 | 11 |
| 0.7.1 | 31–41 | 14–39 | 5–35 | 341 | 109 | 29 |
| 0.8.0 | 11–14 | 10–12 | 3–11 | **3** | 0 | 11 |
| 0.7.1 | 33–43 | 21–41 | 2–37 | 347 | 103 | 29 |
| 0.8.0 | 11–13 | 11–12 | 2–11 | **2** | 0 | 11 |

**The aim of no late tick is met. That of 12 statements is narrowly missed:** of 1,467 witnesses that came back, four took 13 and one took 14. All five had been wiped, and why they took longer was not traced.

## What is left

- **F2622 stays,** as above. It is narrower for a first folder that reads every statement.
- **F2627's first ballot stays.** To delete `isFounding` from `speaksForKeeper` ends it, and its test then passes. That moves the start of every simulated log, and 3 of the 20 runs of `TestReplicasOnPoorLinks` then have a tick that is late by 15 to 654 ms.
- **F2480 stays.** A move and a lost disk among four stop the log if they are within about 11 statements.
- **The clock's sit-out can go** once no leader of cb358474 is left, with `sitOutMargin`, the peers' clocks and `barIsVoid`. A witness over its allowance of requests must then wait for the next.
- A witness tells a new roster of its record by a request too, and does not check that those signers keep it.
- Peers that lose their disks lose the notices, as they do today. Catching up could carry them, since each proves itself.

## The model

It follows one key through up to four folders, a backup, an export and the mirror. The authority enters any request at any time or never, and forges and replays them. In every state it checks that no two folders sign at one number,
that two honest leaders stamp one statement, that a log which needs the witness can go on unless its disk has failed, and that the witness signs again after a window and one statement more.
[Its page](../model/README.md#seats) says what it leaves out.

CI searches 17 worlds of up to 390,000 states, 24 mutants and 8 limits, in 11 s of one core. These were searched once, by `go test ./model/seats -run Hold -vast`, before rule 5 had its second sentence, and all hold:

| world | window | statements | states | seconds |
| --- | --: | --: | --: | --: |
| `window-of-four` | 4 | 6 | 352,437 | 1 |
| `two-lost-disks` | 2 | 4 | 1,654,633 | 5 |
| `long-theft` | 3 | 5 | 2,985,674 | 10 |
| `three-together` | 2 | 4 | 606,375 | 2 |
| `two-mendings` | 2 | 2 | 2,393,164 | 7 |
| `mirror-and-seat` | 2 | 3 | 17,209,141 | 54 |
| `export-and-lost-disk` | 2 | 3 | 137,661 | 0 |
| `handover-and-exports` | 2 | 4 | 75,419 | 0 |
| `restore-and-rollback` | 2 | 3 | 1,733,164 | 4 |
| `keeper-and-seat` | 1 | 2 | 1,113,052 | 4 |
| `keeper-and-restore` | 1 | 2 | 1,078,508 | 4 |
| `keeper-and-mended-seat` | 1 | 1 | 2,147,138 | 8 |
| `window-of-eight` | 8 | 10 | 1,040,114 | 2 |
| `back-and-forth-at-length` | 2 | 4 | 647,094 | 2 |
| `keeper-and-exports` | 1 | 1 | 228,264 | 1 |

`export-and-lost-disk` first had the clock's sit-out too. It then broke as the last limit above does, with an export in place of a stop.
