# A simulator that can fail

## The problem

Halden's worst bugs need three misfortunes in one second, and a run of real processes meets one such second in minutes
and never the same one twice. The machines are deterministic, so that they can be run by the thousand, from a seed.
[docs/simulator.md](../docs/simulator.md) says how to use it. This says why it is as it is, and what it found.

## Decisions

**A storm is a scenario.** A seed draws an ordinary scenario with a few faults that files cannot have, so victims,
coverage, traffic, liars and the checker are the lab's own. There is one definition of a broken promise.

**Liars wrap the machine.** They hold the node's keys and see its messages, and the product has no switch for them. The
cheating authority goes around the tree and collects pieces itself, since an honest relay would blunt it. When it
equivocates it holds back the first certificate: published, that would tell the other half to stop signing, and the
scenario's kills and rollbacks would then test nothing. With 799 accomplices of 2,000 it never gets the second; with 800
it does, and the checker says so (`TestAccomplices`).

**The rules are checked a second time, from outside.**
The rules cover for each other: a witness that does not sync is saved by its sample, and one that does not
sample by its disk. So each released piece is also held against the design's wording, by code that sees only messages,
clocks and disks. For the sync, it copies the disk, cuts the copy's power, starts a witness on it and asks what it
signed. Sixteen of the nineteen mutants below were first shown by these checks, and three by a promise. The price is
that a misreading of the design, made twice, would pass.

**The checker asks no node for the time.** A stamp is stale if it is over 5 s older than the newest change in its
statement, whose sending the lab timed itself. It checks the 32,609 reads of `amnesia` with real signatures in 0.74 s.

**Work takes virtual time.** With free signatures the best tree is a star. So each node has a processor and pays the
design's measured prices for BLS. The other prices are round guesses, and low: in `steady` the simulator charged a witness
2.4 ms a statement, and real processes took 8 to 11 ms.

**The calm ends early.** A seed first took 300 ms, spread thinly: the largest parts were allocation (19%), Ed25519 (10%) and
applying changes (9%). About half of a run was a calm in which nothing happened. It now ends 3 s after every node serves
the head, every witness signs and every change is out. That took a seed from 19,500 steps to 14,000. We had guessed
that collecting garbage only at a memory limit would be quickest, but it spent 7 s of 18 in the kernel, and `GOGC=400`
0.3 s of 8.4. A seed now takes 135 ms on a busy machine, against the 57 ms that 100,000 in three minutes on 32 cores need.

## Bugs that it found

Each seed is in `TestSeedsThatFailed`. That is a weak guard, since a seed's story drifts with the code.

| seed | what happened | cause |
| --- | --- | --- |
| 853 | no leader, for ever | Every pulse of a leader that had resigned set the followers' election timer anew, and pulses came quicker than the timer. |
| 68 | the log stopped for good | A certificate was committed, and then its signers were rolled back. Asked to store it, they lacked the statement, and no replica serves one that is unpublished. The request now brings it. |
| 508 | ticks ever later | Certificates were stored one after another, a round trip each, so the log could not outrun its third nearest signer. Now they overlap, and each carries those before it. |
| 583 | 5 s without a statement | Three signers had to store a certificate that had only three, and one was out of reach. Now any witness may. |
| 868 | leaders handing over in a ring, every 0.4 to 0.9 s | In an outage each standby thought that it could reach more witnesses than the leader. No promise broke; it showed in the trace. |
| 10962 | a restarted replica never served | It waited for a moment with no certificate in flight, and a busy log has none. |
| 14241, 16942 | the log never began | A roster approved before the first statement took the place of the first zone, which then could never be issued. |
| 23698 | **an acknowledged change was lost** | The leader was rolled back, in heavy packet loss. After 1.5 s without a leader it voted for the shorter of the other two logs, although it could hear the longer. It now waits for as long as that replica is there and able. |
| 30231 | **a piece left before its vote was safe** | A start failed on the sync of a vote that was only in the page cache. After a failed sync the kernel takes such pages for clean, so the next start's sync skipped them, and later votes were written past a hole. Opening now writes the last frame again. |

The fix for 23698 leaves a limit. If the replica with the only other copy of a change falls silent for a second just
as a rolled-back one returns, the other two elect a leader without it. They cannot tell that from a death and an ordinary
restart, after which they must go on. Statements are safe, since the witnesses have them; a change that is in none yet
is not. The replica that held it could submit it again when it finds its entries overwritten. That is not built.

## Where the test was wrong

| seed | the false alarm | the correction |
| --- | --- | --- |
| 175 | a certificate listed a witness that had released nothing | It was an accomplice, and had signed a stamp from a clock 7 s fast before it turned honest. The checker now allows for the authority's skew, and for no more. |
| 20 | signed before its sample had answered | The observer took a question that a flooder replayed for the witness's own. It now listens before the liar. |
| 2921, 3129, 3148 | left its sit-out early | The observer allowed for a clock that was slow at the start, and not for one that was set back later. |
| 867, 3366, 3823, 3880 | stalled | The model let a slow connection queue messages without limit. The transport drops them after 2.5 s. |
| 71 and 14 more | stalled after a majority of replicas were wiped | The simulated operator had given `--rebuild` to the empty replicas, and it is the survivor that needs it. |

Seed 2921 shows a real weakness too. A witness works out its start by its peers' clocks as if their answers had taken no
time, which errs on the early side. With its own clock slow as well, its 10 s margin shrinks by that delay.

## Mutants

`TestMutants` removes one safeguard from the source, in an overlay of the build. It passes only if a seed then shows the
violation that belongs to that safeguard, and the unchanged code passes the same seed. At dfbdd00:

| removed | first seed | what showed |
| --- | --- | --- |
| rule 1: the authority signed it | 28 | a stamp that the authority never made |
| rule 1: the stamp is fresh | 1 | a stamp far from the signer's clock |
| rule 2: it extends the chain | 17 | promise 6: a certified fork |
| rule 2: it is not published | 1 | signed what it had seen published |
| rule 3: the changes give the snapshot | 143 | promise 6: a certified hidden change |
| rule 4: not far ahead | 68 | over a window past any certificate |
| rule 4: not far behind | 539 | over a window behind its highest |
| rule 5: no other statement | 29 | promise 2: two statements at one number |
| rule 5: the record is written | 1 | not on a copy of the disk that lost power |
| rule 5: the record is synced | 1 | the same |
| start: catch up with the sample's certificates | 539 | signed what its sample had shown to be published |
| start: catch up with its own record | 20896 | over a window behind its highest |
| start: wait for the sample | 1 | too few answers |
| start: two thirds of it | 1 | too few answers |
| start: adopt what it reports | 176 | its sample had signed another |
| start: nothing at a disputed number | 8 | its sample had signed another |
| empty disk: sit out | 3 | signed too early |
| empty disk: a certificate from after the start | 3 | signed too early |
| empty disk: two windows past it | 3 | signed too early |

At first "not far behind" and "catch up" survived, and the fork and the hidden change were caught only as stalls. The
two survivors matter only when a witness keeps its record but loses its ledger, the witnesses that stored the
certificates all keep quiet, and the authority stamps an old statement anew. No random schedule did that, so one kind of
storm now aims at it. The mutants were the only sign that the storms had this gap.

## Growth

`steady` for 20 s at 5563b6f, simulated:

| witnesses | p50 / p99 / floor, ms | the leader's messages a statement: sent | received |
| --- | --- | --- | --- |
| 500 | 246 / 254 / 180 | 220 | 374 |
| 2,000 | 246 / 259 / 174 | 443 | 777 |
| 10,000 | 261 / 287 / 174 | 1,280 | 2,241 |

Twenty times the witnesses cost the leader 5.9 times the messages. The square root would be 4.5.

## Seeds played

The protocol was changing throughout, so these are not of one commit, and **they fall short of the 100,000** that
we set ourselves: the machine's other cores were taken by measurements.

| seeds | commit | failed |
| --- | --- | --- |
| 1 to 2,500 | several, early | 1, after 15 of the first 1,000 had led to the first fixes |
| 2,500 to 5,499 | f9378e0 | 6, all the test's fault |
| 5,500 to 10,499 | 0e50ba3 | 0 |
| 10,500 to 13,999 | 5563b6f | 1 |
| 5,911 from 14,000 | c6b4e57 | 4, of one cause |
| 8,345 from 21,000 | 1351443 | 1 |
| 2,096 from 30,000 that have a rollback | e9ad753 | 1 |

The last three runs each found something new, so more seeds will too. Nine witnesses in all came under the known limit
for old disks.
