# A hostile reading of the new path

The tree, the stream, the gate, tokens, pruning and replicas' credentials were all new, and each had been tested by those who wrote it
and by the [search](an-adversary-that-is-not-a-list-of-tricks.md). We then read them as an opponent would, with one rule: a claim counts once
a test fails for it. Each test below failed before its fix, and stays.

## What we found

| what happened | the rule that was wrong | now | test |
| --- | --- | --- | --- |
| One witness could keep any node's thread busy. It asks for the *empty* changes of the statement that has the first zone. The node read and hashed the whole payload (986,966 bytes in the test), charged for one chunk, and cached nothing | A peer paid for the bytes that it got, and not for those that were read | `Find` reads only the part that is asked for | `TestFindReadsLittleMoreThanItReturns` |
| After a rollback, the next new zone was refused with 409, from `submit --zone` and from a hidden primary alike, until 65,536 other changes had passed | The key of a whole zone is its base, and a used key was expected to succeed. The tests' authority did that; the real one says "conflict" | A conflict leads on to the next key. The tests' authority conflicts too | `TestAZoneCanComeBack`, `gate.txtar` |
| Two zones from two tokens could both be applied to one base, which cosigns a mixture | Giving each token keys of its own also split the key that orders whole zones | Tokens that may edit every name share those keys | `TestTokensThatMayEditAllShareTheKeysOfWholeZones` |
| Lying relays kept a member out of 14 full certificates in a row, which was all that were left of the test, and nobody was blamed. The stated bound is one in five | A report that came after the threshold kept members from being asked, and earned them trust, though it was never verified. A larger valid one then replaced it | Every round is verified at 600 ms, and only that sum is judged. A quiet round still takes two pairings | `TestAReportThatIsNeverCountedKeepsNobodyOut` |
| A witness that named one invented segment with each statement stopped all of its victim's repairs | Repairs went oldest first, and an invention is never complete | What only a witness has named comes after the known small changes, and is dropped after 1.5 s | `TestSegmentsThatWereNeverSentKeepNoRealOneFromRepair` |
| After three handovers, forged proposals with old numbers made a witness load 751 rosters in one burst. One of 2,000 takes 2.5 to 3.6 ms | The fine was for the signature, and the roster is needed before that | Whoever causes a load is fined as for a pairing: at most 16 in that burst | `TestAskingAboutOldRostersIsPaidFor` |
| One failed `open` during pruning lost a handover for good, and with it the way from the first roster to the head | A record that could not be read was taken for lost | Pruning waits, and does without it only at a second try | `TestOneFailedReadLosesNoHandover` |
| A revoked secret worked again, through a replica that was cut off, once a new token had its name | A change named its token by name | It names the hash too | `TestANewTokenOfTheSameNameDoesNotReviveTheOldSecret` |
| Any token could have any number of bodies of 256 MiB in a replica's memory | The bound was on one request | It is on all of one token's | `TestOneTokenHasOneLargestBodyInMemory` |

The recorded check found one more: for its first minute a resolver was ready although no DNS server had the zone
(`TestItIsNotReadyBeforeTheFirstTransfer`).

The search could not have found most of these. They need a history (three handovers, a rollback, a large first statement), or two messages
that only make sense together. And two hid behind a stand-in that was kinder than the real thing, or a test with one token.

## What held

- **The sum of [on-time.md](../internal/protocol/README.md#the-sum).** We found nothing that puts off the sweep. Forged certificates do not reach the leader's
  pairings, since the authority's signature is checked first and the leader has the certificate before any witness. Half-dropped pieces
  without reports or symbols, and stale lists of parts without symbols, gave worst waits of 368 and 483 ms, at 2,000 witnesses and 200 changes a second.
- **The old halts,** played again at 2,000 for 12 ticks each. False round trips: 421 ms at worst. Floods of `Where`: 257 ms. Restless hellos: 483 ms.
- **The old demonstrations** of a wrapped serial, a rollback, a hand edit and a malformed record, against a real Unbound; of the lying cache, the
  retired roster's sit-out, the emptied record, and the bounds on size and work. All pass. The others used messages that are gone, and have lasting tests.
- By reading only: the symbols' Merkle proofs and shapes, the audit's sums, the order of pruning and its saves, credentials and detours, policies across handovers, and the ssh-agent's signer.

Four rules had no test, and now have: a replica syncs the stored changes that it finds at its start, a failed read deletes no batch,
a witness refuses too many edits, and a real Ctrl-C in `submit --zone` says that the zone may be published.

## A wrong guess

The test of the full certificates still failed after the fix. Its victim was near the leader, had become a relay when the liars were
relieved, and was made by the test to lie as well. The victim is now in a middle group, and the test still fails without the fix.

## A test that had passed by luck

The fix of the full certificates moved the tests' random numbers, and `TestLossCostsNoSecondRoundTrip` failed with a round of 1,278 ms. Played for
300 rounds, 3 were over its 1.2 s before that fix, and 2 after. There were two causes. A witness that signed every round no longer counted as reachable once it had
lost two hellos, and was left out of the early asks (up to 5 of 180). And three early asks leave too thin a margin at a loss of 15%. With
both mended, and the test as it was, the slowest of 1,000 rounds took 1,055 ms.

## What we left

- `--rebuild` can still equivocate when a pending statement's few signers answer last. The demonstration fails as before, and L11 says so.
- A replica without a leader hears Raft from any replica whose credential is good, also a removed one. It cannot tell that from one that joined while it was away.
  It now [waits 2 s first](a-removed-replica.md).
- Seen by reading, and not tested: a token's connections are not bounded, nor its share of the gate's background work or of the zone's size.
  And 500 liars are over the fifth that makes a round count as lossy, so they can have the leader ask everyone in every round. The first of the two strategies above is near to that.

## A second reading

When the code had been reworked, someone who had written none of it read it again, by the same rule: the stream, the tree, the
directory, the witness, catching up, the authority, policies, the ledger, the resolver, the transport and both APIs.

### Wrong answers

| what happened | now | test |
| --- | --- | --- |
| **An acknowledged change was published twice.** A change of 2 MB went to a replica that was cut off, and then to another. The first kept trying for over a minute. After 38.8 s the log had published 65,536 later changes and forgotten the key | A request ends once its replica has been out of step for 16 s. At 2,000 changes a second, a key lasts 33 s | `TestAReplicaThatWasLongAwayDoesNotMakeAChangeAgain` |
| **A policy passed an old statement as fresh.** A threshold stamped it again, and a certificate that met the policy an hour before vouched for it. The client took it for 4 s old. A handover passed for a fresh head in the same way | A statement is dated no later than the certificate that vouches for it | `TestAPolicyDatesNothingAfterTheCertificateThatVouchesForIt` |
| A full certificate lacked a signer of the first. Lying relays replaced a report that had been counted by a larger false one, and one ask was lost. No client was harmed | The audit of a round that is done goes on from its result | `TestAFullCertificateKeepsTheSignersOfTheFirst` |
| Two liars with the keys x and −x got an honest relay blamed: their sum is the identity, which the leader refuses. The search cannot find this, since its fake signatures have no such point | A relay sends no report whose sum is the identity | `TestKeysThatCancelDoNotFrameARelay` |

### Halts and costs

| what happened | now | test |
| --- | --- | --- |
| A token for a few names could stop the zone at every BIND, with one record. BIND 9.18 refuses a whole zone for an NS at a wildcard, or for odd records of 31 types that the gate takes | Such a token may add 13 ordinary types, and no NS at a wildcard. Random records of those types are given to `named-checkzone` | `TestDNSServersTakeAllThatALimitedTokenMayAdd`, `TestALimitedTokenAddsNothingThatADNSServerMightRefuse` |
| Three liars of seven answered a leader's poll first, moved its median, and made it think that its clock was wrong | It takes a majority of those who were asked to change the verdict | `TestQuickLiarsCannotMakeALeaderDoubtItsClock` |
| Refused changes had no limit: 10,000 went through the gate and Raft in a second | They count towards the 2,000 a second | `TestRefusedChangesCountTowardsTheRate` |
| Each liar could answer an inquiry with 256 forged stamps, and all were checked | The first forgery ends the reading of an answer | `TestAClaimChecksOneForgeryOfEachLiar` |
| A reader that hung up paid nothing, and made a witness read 175 MB at once | It pays for what was read | `TestAReaderThatHangsUpPaysForWhatWasRead` |
| `GET /handover/roster` took a turn of the replica's thread for anyone, 101 times at once | It is paced like the other such requests | `TestStrangersTakeFewTurnsOfTheMachine` |
| Asking for 32 small blobs pushed a large one out of the cache, which was read again 5 times of 5 | The smallest goes first | `TestSmallBlobsDoNotPushOutALargeOne` |
| One liar could take all 8 pins on old snapshots, so that a witness in a long jump lost its snapshot | Any snapshot that is asked for stays for 64 statements. The 8 pins are for older ones | `TestALiarCannotTakeEveryPin` |

### Lean segments

We read these on the day that they were written. A large segment gets little parity, and is named once a sample of 64 witnesses confirms it.

| what happened | now | test |
| --- | --- | --- |
| Witnesses of the last version never confirm, and a segment behind a lean one was lean too. After one burst of 300 changes, 4 a second were refused for good | A segment is lean only if a threshold may have the new version | `TestWitnessesOfTheLastVersionDoNotHoldChangesUp` |
| After that fix: 6 old witnesses and 5 silent liars of 20 were over half of the sample. Ticks went on, and 299 changes waited | The sample has only those who claim the new version. Liars are then half of it one time in 87 at worst, while the upgrade lasts | `TestLiarsCannotHoldChangesUpDuringAnUpgrade` |

Liars make changes later than they did before. These are simulated runs of 16 s, with 400 witnesses, of which a quarter drop symbols, pieces and reports.
"Slow" is 300 ms and 10% loss. The times are from submission to publication, p50 and p99. No tick of these runs was late.

| changes a second | honest witnesses that are slow | before lean segments | as first written | with the allowance that follows the rounds |
| --- | --- | --- | --- | --- |
| 2,000 | none | 1.3 s, 1.9 s | 2.9 s, not in the run | 2.6 s, 3.2 s |
| 300 | 20% | 2.0 s, 3.1 s | 3.8 s, not in the run | 3.5 s, not in the run |
| 50 | 35% | 1.6 s, 2.5 s | 3.5 s, 4.8 s | 1.7 s, 3.5 s |

That is the price of ticks on time: at 300 a second with all of them slow, the worst wait fell from 3,012 to 2,361 ms.

### What held

- **Lean segments make ticks late, when slow and quick witnesses are mixed:** false. In 11 simulated runs of 400 witnesses, a quarter of
  them liars, with 50 to 2,000 changes a second and none to all of the rest on slow paths, the worst wait was 2,361 ms.
- **Compression,** by reading only: the decoded length is bounded before anything is decoded, and the leader signs whether a block is packed.
- By reading only: the proofs of symbols and chunks, the rules for signing and starting, Raft's early appends, revocation, policies across
  handovers, the assembly of packets, credentials, pruning, the resolver's serials, the hidden primary's keys, the snapshot's proofs, the monitor, and the status page.

Our first test of an upgrade passed, wrongly: its burst was spread over several ticks, and so made no large segment.
And we read past one fault, which the recorded check then found: two stamps of one statement could both finish (`TestOneStampOfAStatementWins`).

### What we left

- A token without `--only` can still publish a record for which BIND refuses the zone. [zones.md](../docs/zones.md#the-gate) says so.
- Seen by reading, and not tested: a large change that is refused stays on the replicas for 30 s, uncounted. The first answers to the offer of a
  batch can all be liars'. A liar's 256 wrong lists of parts cost a witness one search each. Detours do not pass the leader's pacer. 4,096 refusals push out
  the memory of another token's.

## A third reading

This one was of what came last: the allowance, the cutting of segments, their confirmation, compression, the tree's newest rules and the transport's pauses.
And the adversary played busy zones for the first time. All runs are simulated. "The edge" is every honest witness at 300 ms and 10% loss, and a quarter always lie unless we say otherwise.

The adversary could not confirm a segment falsely: the value `told` took the digest of an old proposal. It now looks in the question first (`TestALiarCanAnswerWhatItWasAsked`).

| what happened | the rule that was wrong | now | test |
| --- | --- | --- | --- |
| **A tick took 3,055 ms,** at the edge with 2,000 changes a second and 200 witnesses. Liars confirmed at once, and a statement named 645 KB that most of the honest were still repairing | A confirmed segment could be named at once, however slow it had been | If its confirmation took over 1.5 s, it waits by as much more, up to 1.5 s | `TestStragglersHaveASlowSegmentBeforeItIsNamed`, `attacks/false-confirmations` |
| **An acknowledged change was not out 16 statements later,** at the edge with 1,000 a second. The backlog took 1.26 MB, and drained at 48 KB a second | The intake believed in a quick stream until a change had waited for four statements. Afterwards it went by what had been sent before the allowance fell | It is wary from the first statement that leaves a change waiting, and a stream that is behind starts from its least | `attacks/full-backlog` |
| Long changes were refused for as long as short ones kept coming, although the stream had room | A stream that was behind took no long changes. Short ones are always taken, and kept it behind | It takes what its least allowance carries in four statements | `TestShortChangesOnASlowStreamDoNotKeepLongOnesOut` |
| At ten ticks a second, a sound network refused changes. At 1,000 a second their p99 was 4.0 s | Being behind was counted in statements, and four of those are less than a change's way | A second's statements count as one, and the p99 is 0.8 s | `TestCloseTicksDoNotMakeAStreamSeemBehind` |

### The runs

The worst tick, and the longest time from an acknowledgement to publication, in runs of 10 to 70 s. A "+" means that the run ended with that change still waiting.
Unless the row says otherwise, there are 200 witnesses, and the liars swallow symbols, sign nothing and confirm falsely.

| | changes a second | tick before, ms | after | change before, s | after |
| --- | --: | --: | --: | --: | --: |
| the edge | 500 | 2,803 | 2,133 | 15.2 | 9.7 |
| | 1,000 | 2,395 | 2,117 | 17.5 | 17.8+ |
| | 2,000 | **3,055** | 2,327 | 14.4 | 11.1 |
| the edge, from 7 s on | 1,000 | 2,279 | 2,235 | 20.1 | 16.4 |
| the edge, `full-backlog`'s liars | 1,000 | 1,690 | 1,638 | 17.7+ | 8.7 |
| the edge, liars that confirm nothing and drain the leader's repairs | 1,000 | 2,520 | 1,555 | 18.1+ | 10.9 |
| the edge, 2,000 witnesses | 2,000 | not run | 2,170 | | |
| the same, with wrong pieces; the first two fixes only | 500 | 2,696 | 1,884 | | |
| ordinary paths | 2,000 | 675 | 675 | 3.5 | 3.9 |
| `harder/busy`, 270 witnesses on two cores, no liars | 300 | 2,434 | 2,150 | 10.3 | 7.8 |

The last row once had a tick of 3,136 ms, which we could not make again. The price is in the row above it. There the intake refuses some changes in the first seconds, and at
its greatest rate it has no room to make up for them: counted from submission, their p99 rose from 3.6 to 7.9 s. Without liars, the intake's earlier wariness moved no figure at 1,000 or 2,000 a second.

| `halden-lab attack`, 20 s a strategy | witnesses | changes a second | strategies | worst tick, ms | failed |
| --- | --: | --: | --: | --: | --: |
| before the fixes | 200 | 300 | 12 | 498 | 0 |
| | 200 | 1,000 | 12 | 655 | 0 |
| the same, at the edge | 200 | 300 | 12 | 2,251 | 0 |
| | 200 | 1,000 | 12 | 1,951 | 1 |
| the same, for 40 s | 200 | 1,000 | 5 | 2,490 | 0 |
| part of the way | 400 | 300 | 32, searched | 583 | 0 |
| | 400 | 1,000 | 8 | 548 | 0 |
| the same, at the edge | 200 | 300 | 118, searched | 2,542 | 0 |
| | 200 | 1,000 | 16 | 2,155 | 1 |
| after all of them, at the edge | 200 | 1,000 | 48, searched | 2,411 | **1** |

Each failure is of a change that was not out after 16 statements. We played about 130 scenarios of our own besides, most of them the rows above with one variant of a fix or another.
The others had mixed paths, a fail-over, an outage, one group, paths beyond the edge, or ten ticks a second. The only late ticks were those of the third row.

### Wrong guesses

- Wariness alone did not mend the backlog. The statements that drained it were large, so the intake filled it again.
- Wariness one statement later cost nothing on ordinary paths, and gained nothing in the second row.
- A wait for stragglers from 600 ms on made changes 0.7 s later on ordinary paths, where no tick needs it.
- The first wait for stragglers could make a segment too old to name. Then it and all behind it were sent again, which is the second failure above
  (`TestASegmentDoesNotExpireWhileItsStragglersHaveTheirTime`).
- Twice the least allowance, while only segments are slow and rounds are not, made three runs better by 1 to 3 s, one worse by 3, and left one as it was. It is not worth a constant.

### What held

- **Riders and late segments reorder or repeat changes:** false, in 30 seeds of `TestRidersAndLateSegmentsKeepTheOrderOfEachName`. It fails if riders ignore later changes, or if a proposal may take from a segment that waits.
- **Quick witnesses and liars confirm together, and leave the slow behind:** no tick took over 1,855 ms, in 15 runs of 400 witnesses with 30% or 45% slow, at 300 and 1,000 changes a second.
- By reading only: the check at half the threshold, probation, the full certificate's signers, the bound on asks, blocks that two leaders pack differently, and the bounds on the stream's memory.

### What we left

- **A change can still wait for more than 16 statements,** and the lab then reports it as lost. A full backlog takes 24 s at the least allowance. The last search found such a run:
  at the edge, liars withhold `Whole` and ask the leader for repairs 100 times a second. With two groups, one symbol in 16 reaches neither, so only the leader has it. A large
  segment then expires, and is sent again slowly. With 600 witnesses the same strategy's longest wait was 9.6 s.
- At ten ticks a second, those 16 statements are 1.6 s. At the edge with 300 changes a second, that failed 4 runs of 5 before the fixes and 5 of 5 after the fix for close ticks, which lets the backlog grow as it does at one tick a second.
- Seen by reading, and not tested: any witness can start another's pauses of 40 ms with a forged symbol, in a quiet zone too. That can add 80 ms to the sum, for the ask and the holders.
