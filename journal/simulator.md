# A simulator that can fail

## The problem

Halden's worst bugs need three misfortunes in one second, and a run of real processes meets one such second in minutes
and never the same one twice. The machines are deterministic, so that they can be run by the thousand, from a seed.
[docs/simulator.md](../lab/sim/README.md) says how to use it. This says why it is as it is, and what it found.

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

**The calm ended early, for a while.** A seed first took 300 ms, spread thinly: the largest parts were allocation (19%), Ed25519 (10%) and
applying changes (9%). About half of a run was a calm in which nothing happened. It was made to end 3 s after every node serves
the head, every witness signs and every change is out. That took a seed from 19,500 steps to 14,000. We had guessed
that collecting garbage only at a memory limit would be quickest, but it spent 7 s of 18 in the kernel, and `GOGC=400`
0.3 s of 8.4. A seed now takes 135 ms on a busy machine, against the 57 ms that 100,000 in three minutes on 32 cores need.
A reviewer pointed out that a relapse after those 3 s would go unseen, so every seed waits out the calm again. Seeds 201 to 800
then took 22% more steps, and 120 s of CPU instead of 85.

## Bugs that it found

Each seed is in `TestSeedsThatFailed`. That is a weak guard, since a seed's story drifts with the code, so the last
four bugs also have a test in the package at fault, which fails without the fix.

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
| 42996 | the log stopped for good | No witness had the last certificate any more. One whose record said that its lost ledger had held it would sign nothing until it had it again, and never asked: it only followed peers that were ahead. It now asks from its start, and the replicas answer. |
| 65382 | an approved roster never took office | Hellos that had been held up arrived after later ones, and the leader took the newcomer to be at number 0 again. Hellos are now numbered. |
| 80683 | a tick 4.3 s late | The leader had shut out two witnesses of four. Relays still brought their pieces, so it did not think itself deaf, but it could not get three to store a certificate. That now counts as a reason to hand over. |
| 91169, 7176 | **a power cut would have lost votes** | A rewrite of the record reached the disk but reported failure, and was struck out only in the page cache. The process restarted, forgot its doubt, and appended to the older file, over which the newer would have won. Opening now strikes it out on the disk. |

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
| 59015 | stalled for 20 s after a storm | The model priced a whole handshake at a fault's loss and delay, so it ended 14 s after the fault, and a sample's questions queued behind it. The transport sends those as letters until it has a connection. The model now does so if a handshake has over 2.5 s to go, which is still harsher. |

Seed 2921 shows a real weakness too. A witness works out its start by its peers' clocks as if their answers had taken no
time, which errs on the early side. With its own clock slow as well, its 10 s margin shrinks by that delay.

## Mutants

`TestMutants` removes one safeguard from the source, in an overlay of the build. It passes only if a seed then shows the
violation that belongs to that safeguard, and the unchanged code passes the same seed. At 8a8089f:

| removed | seed | what showed |
| --- | --- | --- |
| rule 1: the authority signed it | 28 | a stamp that the authority never made |
| rule 1: the stamp is fresh | 1 | a stamp far from the signer's clock |
| rule 2: it extends the chain | 24 | promise 6: a certified fork |
| rule 2: it is not published | 2 | signed what it had seen published |
| rule 3: the changes give the snapshot | 143 | promise 6: a certified hidden change |
| rule 4: not far ahead | 68 | over a window past any certificate |
| rule 4: not far behind | 803 | over a window behind its highest |
| rule 5: no other statement | 29 | promise 2: two statements at one number |
| rule 5: the record is written | 2 | not on a copy of the disk that lost power |
| rule 5: the record is synced | 2 | the same |
| start: catch up with the sample's certificates | 556 | signed what its sample had shown to be published |
| start: catch up with its own record | 82400 | over a window behind its highest |
| start: wait for the sample | 2 | too few answers |
| start: two thirds of it | 2 | too few answers |
| start: adopt what it reports | 278 | its sample had signed another |
| start: nothing at a disputed number | 8 | its sample had signed another |
| empty disk: sit out | 7 | signed too early |
| empty disk: a certificate from after the start | 7 | signed too early |
| empty disk: two windows past it | 7 | signed too early |

At first "not far behind" and "catch up" survived, and the fork and the hidden change were caught only as stalls. The
two survivors matter only when a witness keeps its record but loses its ledger, the witnesses that stored the
certificates all keep quiet, and the authority stamps an old statement anew. No random schedule did that, so one kind of
storm now aims at it. The mutants were the only sign that the storms had this gap. "Catch up with its own record" is
still rare: at three commits it took until seeds 20896, 30546 and 82400, and the last cost ten minutes of a core.

## Growth

`steady` for 20 s at 5563b6f, simulated:

| witnesses | p50 / p99 / floor, ms | the leader's messages a statement: sent | received |
| --- | --- | --- | --- |
| 500 | 246 / 254 / 180 | 220 | 374 |
| 2,000 | 246 / 259 / 174 | 443 | 777 |
| 10,000 | 261 / 287 / 174 | 1,280 | 2,241 |

Twenty times the witnesses cost the leader 5.9 times the messages. The square root would be 4.5. [Later figures](how-the-first-tree-grew.md) have a plot.

## Seeds played

**Seeds 1 to 100,000 pass at e185223.** They took 14 min 30 s on 32 cores, and published 5,652,461 statements.
Fifty-two witnesses in all came under the known limit for old disks. On the way there:

| seeds | commit | failed |
| --- | --- | --- |
| 1 to 2,500 | several, early | 1, after 15 of the first 1,000 had led to the first fixes |
| 2,500 to 5,499 | f9378e0 | 6, all the test's fault |
| 5,500 to 10,499 | 0e50ba3 | 0 |
| 10,500 to 13,999 | 5563b6f | 1 |
| 5,911 from 14,000 | c6b4e57 | 4, of one cause |
| 8,345 from 21,000 | 1351443 | 1 |
| 2,096 from 30,000 that have a rollback | e9ad753 | 1 |
| 12,227 from 38,000 | 65bf1c6 | 1 |
| 12,696 from 46,001 | 13bf975 | 0 |
| 20,584 from 54,001 | a376171 | 1 |
| 37,949 from 74,001, going on from 1 | fe706db | 3, of two causes |
| 72,008 from 1 | 63e4639 | 1, the test's fault |
| 1 to 100,000 | 8a8089f | 0 |
| 1 to 12,000, after the transport, the tree and Raft had changed | e79288c | 1: a new leader dropped a certificate that it was shown, and then waited for it (6597) |
| **1 to 100,000** | **e185223** | **0** |

A clean pass does not show that no bug is left. Four turned up in the 83,456 runs from 65bf1c6 to fe706db, and most of the
last pass repeats storms that had already been played and mended. Other seeds, or any change of timing, may find more.
