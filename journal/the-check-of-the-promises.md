# The check of the promises

[The list](../review/promises/README.md) says what is promised, and [`review/`](../review/README.md#repeating-the-check) how to check it. This page has every run and its verdict, oldest first.

## At 8b69e1c

Each node was a process of its own, with its data on a disk (`no-space` uses small file systems in memory). The runs had six cores of a
machine that did other work too. **Starved** marks a run in which those were overloaded, so that replicas logged stalls of seconds or the
emulator fell behind. Each of those was played again with room, and held. Times are the worst wait of a covered tick.

### Can the checkers fail?

| | result |
| --- | --- |
| `go test -C review ./...`, with its planted cases | passed, twice |
| the record of `smoke` (20 witnesses, held), spoiled with an acknowledgement that is in no statement, a head that goes back, and a second signature | it reported each |
| a second checker, from outside the repository, on a record spoiled with a second signature | it reported that |

### The lab, with the recorder attached

| scenario | witnesses | verdict |
| --- | --: | --- |
| `rolled-back-in-an-outage` | 20 | **broken, 2 of 2:** 13 and 16 reports of acknowledged changes lost, and later changes pass them. Two replicas were rolled back while the third, which had the changes, was paused |
| `forgetful-majority` | 20 | **broken, 2 of 2:** 3 acknowledged changes lost each time |
| `one-replica` | 20 | **broken:** 3 acknowledged changes and a full certificate lost |
| `mass-wipe` | 20 | **broken, 2 of 2:** with 7 wiped, nothing is published again |
| `barely-able` | 40 | **broken:** 12 late ticks, 4,771 ms |
| `handovers-under-fire`, 3 handovers, BIND | 30 | held once, 1,193 ms. **Broken once:** a signer that had left the roster said 503 after its restart |
| `handovers-and-lost-disks`, 3 handovers, BIND | 100 | **broken** in that same way, and in no other; 910 ms |
| `wild-clocks` | 30 | **broken:** one full certificate was never made, at a change of leader; 1,090 ms |
| `two-replicas-forget` | 20 | held, twice |
| `one-disk-at-a-time` | 20 | held, twice |
| `creeping-wipe` | 20 | held |
| `equivocate-and-forget` | 20 | held: no second signature. The log stops, as it is meant to |
| `clocks-years-off` | 20 | held, 708 ms |
| `witness-rollback-storm` | 40 | starved once; then held, 1,059 ms |
| `leader-carousel` | 40 | starved twice; then held, 898 ms. In both starved runs a replica that lagged gave 401 to a good token |
| `five-replicas-storm` | 30 | starved twice; then held, 1,665 ms |
| `full-disks` | 30 | starved twice; then held, 337 ms |
| `flood-and-drain`, with `--flood 3000` | 40 | starved once (6 late ticks, none of 51,961 changes lost); then held, 1,282 ms, with 53,165 changes acknowledged and 8,061 answers of 429 |
| `liars`, `busy-shifts` | 40 | held: 994 and 951 ms |
| `lying-authority`, `amnesia` | 20 | held: 568 and 571 ms |
| `review/operate`, `signers 17`, 100 ms | 20 | held: 2 handovers, 185 zones from BIND, 6 redirections |
| `lab/upgrade/run` | 40 | held, 852 ms |

The other starved runs ended with up to several hundred changes that the checker calls lost. No later change had passed any of the recorder's, but those runs were not drained.

### The simulator

| scenario | witnesses | verdict |
| --- | --: | --- |
| `barely-able` | 100 | **broken:** 13 late ticks, 7,134 ms |
| `returning-on-slow-paths` | 20 | **broken, twice alike:** 18 late ticks, 16,571 ms |
| `returning-to-a-busy-zone` | 20 | **broken:** 7 late ticks, 8,864 ms. It held with 60 s away (2,598 ms), and with 110 s at 300 changes a second (961 ms) |
| `mass-wipe`, for 1,200 s | 20 | **broken:** nothing in 1,190 s |
| `mass-wipe`, with 601 and with 600 wiped | 2,000 | **broken** with 601; held with 600 |
| `five-relays`, 45 s | 2,000 | held, 259 ms |
| `witness-rollback-storm`, `leader-carousel`, `five-replicas-storm`, `full-disks` | 30 to 40 | held: 889, 848, 833 and 315 ms |

### `by-hand`, on `halden dev` with 10 witnesses

| check | verdict |
| --- | --- |
| `late-revoke` | **broken, 9 rounds of 9:** the revocation gets 200, and the token then publishes a change. The control round held |
| `revoked-token` | **broken, 2 of 2,** with a rollback: the revoked token works for good, and an added one is gone. Held with a wipe |
| `withdrawn-roster` | **broken, 2 of 2** |
| `stale-orders` | **broken, 3 of 3:** `roster withdraw` succeeds and the roster takes office; an added token does not work; a removed replica stays (2 of 2) |
| `silent-rollback` | **broken, 2 of 2:** two valid certificates at one number. Held when the restores were declared |
| `rollback-pending`, `rebuild-pending` | **broken, 2 of 2 each:** evidence against an honest authority; in the rebuild an acknowledged change is lost too |
| `rebuild` | **broken:** two lost disks stop the log until `--rebuild` (3 of 3); with all lost, an old change is published twice (2 of 2). With one sound replica nothing was lost |
| `paused-leader` | **broken, 3 of 3:** old heads and 404 for statements in every round, 404 for receipts in every run, and 401 for a good token in two runs. It never took a revoked token |
| `cut-off` | **broken, 3 of 3:** old heads, 404 for statements, and `/readyz` 200. Its answers about changes and tokens were right |
| `lone-signer` | **broken, 2 of 2:** 404 from a signer that is cut off |
| `retired-signer` | **broken, 2 of 2:** 503 for good. Held when it was restarted at once |
| `full-certificates` | **broken, 4 of 4:** 4 to 6 never made in 7 changes of leader; 6 of 6 lost that had been served just before all replicas crashed |
| `end-sit-out` | **broken, 2 of 2,** until an operator ends a sit-out |
| `flood` | held, twice. In the first, 983 changes waited when the flood ended, and all were out 33 s later, once and in order. An earlier form stopped after 45 s, with 117 still going out, since a statement takes one batch |
| `old-replica`, `empty-replica`, `old-witness` | held, twice each: 503 until they had caught up |
| `wipe-pending`, `restart-all`, `no-space`, `damaged-witness`, `damaged-replica`, `evidence`, `stale-zone`, `killed-follower` | held, twice each. A damaged `identity` file stops the node, with a message |
| `readme`, `tools`, `gate`, `policy`, `consent`, `unbound`, `replace-replica`, `new-keys`, `tls` | held, twice each |

Not counted above, since the script was at fault: the first runs of `tools`, `revoked-token`, `old-replica`, `empty-replica`, `old-witness`, `no-space`,
`late-revoke` and `replace-replica`, and three of `unbound`.

### With checkers from outside the repository

| run | witnesses | verdict |
| --- | --: | --- |
| 120 s of random kills, pauses, cuts, wipes and rollbacks, one about every 3 s, at intervals of 250 ms, 1 s and 100 ms; then the whole log from every node | 20 | held, three times: 5,677 changes acknowledged, each published once. Twice a replica said 404 of a number that was 1 to 2 s old |
| a quarter killed, an outage, and everything restarted | 40 | held |

### The whole check at once

The group `core`, on 32 cores with nothing else running: 631 s; 44 runs held and 24 were broken.

Broken: `rolled-back-in-an-outage`, `forgetful-majority`, `one-replica`, `mass-wipe`, `barely-able`, `handovers-under-fire`, `handovers-and-lost-disks`;
by hand `paused-leader`, `cut-off`, `lone-signer`, `retired-signer`, `revoked-token`, `late-revoke`, `stale-orders`, `withdrawn-roster`, `rollback-pending`,
`rebuild-pending`, `rebuild`, `silent-rollback`, `full-certificates`, `end-sit-out`; simulated `barely-able`, `returning-on-slow-paths`, `returning-to-a-busy-zone`.

The runs with 2,000 processes are in F84 of the findings.
