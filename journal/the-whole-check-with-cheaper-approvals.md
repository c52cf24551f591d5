# The whole check, with cheaper approvals

Someone who wrote none of the code played all 268 ordinary runs of [the check](../checker/promises/README.md) at ac0ff186, in 11 lanes on 32 cores. **241 held, 23 were broken, and 4 came to no verdict.** Every run that this page does not list as broken or without a verdict held.

**No run lost a confirmed change or order, or gave a wrong answer,** but for `silent-snapshot`, which is the limit L1. None of the 6,942 logs has a panic. Reading the fixes found one false refusal.

Of [the six that were left untraced](the-check-with-summed-approvals.md#after-f1843), `flood-and-drain`, `busy-shifts`, `lying-authority` and `liars` held, and so did `operate` once it could be played. That fits overload as their cause then, but does not prove it. The sixth is F83.

## What is new

**A repeated proposal is refused behind the draft of its own handover,** against D302. It gets "conflict: the handover has been issued, and cannot be taken back", though the same request succeeds before the draft and after the handover. Nothing is lost.
`admitsProposal` does not ask which roster the draft has. To see it, propose `next.Roster` again in `TestARepeatedApprovalIsNotConfirmedByADraft`, once the draft is made. The same happens without the fix of F1846.

**A leader that loses four in five incoming packets often leads for over 3 s,** against D151. `deaf-leader` broke in two rounds of three, on cores that were 28% busy. The run counts whole seconds, and may give up after two. So twelve more rounds were timed, on two cores that were 86% busy.
Nine took 1.3 to 2.8 s, and the others 3.6, 5.3 and 8.2 s. The fault is not new: on the same two cores 1b7081fa had ten rounds under 2.3 s, and two that reached the limit of about 30 s.
Statements went on, and every confirmed change was published. [The known issues](../README.md#known-issues) say only "a few seconds". The cause was not traced.

**A run with handovers can hold without its DNS server.** BIND was not yet installed when the four runs `handovers-under-fire…` and `handovers-and-lost-disks…` began, and none of them complained. So they showed nothing about D12. `handovers` in `kinds.sh` should demand a zone from BIND.
The two in one boot were played again with BIND. They held, with 79 and 87 of its zones checked.

## Late in one crowded minute

Seven runs that shared the machine had all their late ticks between 07:47:16 and 07:48:09, and in each the replicas logged stalls then. That fits overload and F1790. The check did not mark them as starved, since it takes the mean over a run: 75 to 82% busy.
The replays of `siege` below ran on two of the cores and the same disk until 07:47:37, and may have added to it. Each run was played once more, two at a time on six cores. Their first verdict stands.

| run | late ticks, and the worst in ms | what else | once more |
| --- | --- | --- | --- |
| `five-far-replicas@40` | 9 of 130; 8,097 | Two replicas served a full certificate just as they were cut off. The other three said 503 of it for 6 s more. That is a known issue, and need not come from overload | 0; 2,576 |
| `handovers@100` | 7 of 150; 6,475 | | 0; 2,376 |
| `busy-amnesia+flood@40` | 8 of 112; 4,999 | Two full certificates came late | 0; 1,830 |
| `follower-faults@40` | 4 of 95; 4,088 | | 0; 2,464 |
| `sick-leader@40` | 2 of 125; 4,077 | | 0; 1,090 |
| `outage+flood@40` | 1 of 71; 3,381 | | 0; 458 |
| `slow-ticks@40` | 1 of 20; 3,027 | | 0; 768 |

## The other broken runs

| run | what happened | why |
| --- | --- | --- |
| `silent-snapshot` | two valid certificates, and a published change is gone | F36, which is L1 |
| `handovers-under-fire`, `handovers-and-lost-disks`, `witness-rollback-storm`, `five-replicas-storm` | the log stops; 72, 39, 60 and 7 late ticks. The first did not get through its handovers | F130: 13 of 30, 45 of 100, 36 of 40 and 16 of 30 witnesses began to sit out. All four held within one boot |
| `simulated-witness-rollback-storm`, `simulated-five-replicas-storm` | the log stops; 53 and 7 late ticks | F130 |
| `amnesia` | 19 late ticks, the worst 20,331 ms | F130 |
| `mass-wipe`, `end-sit-out` | the log waits for an operator | F78 |
| `barely-able`, `simulated-barely-able` | 12 and 9 late ticks, the worst 4,347 and 4,115 ms | F89 |
| `simulated-returning-on-slow-paths` | one tick of 3,296 ms: the first that needs the returned witnesses | [F83](bugs/F83-witnesses-that-return-on-slow-paths.md). The time is simulated, so load is not the cause |
| `couriers-and-a-restart` | the log stops when the replicas restart | F1501 |
| `siege-and-a-sum` | the key changes only once the roster is proposed again | [F1880](bugs/F1880-a-siege-after-the-proposal.md) |

## Runs without a verdict

| run | why | played again |
| --- | --- | --- |
| `tools` | `nft` was not yet installed | held |
| `operate` | nginx and BIND were not yet installed | held |
| `far-keeper` | `halden dev` had given a witness port 19500, which the run wants for its detour | held |
| `siege` | A replica's claim got in before the thief's. That replica then kept the lead through 46 renewals, of which none succeeded, so no replica reported a siege. The run stopped there, and did not try to change the key | four times, to reach that state again. None did, and all held |

## The changes, judged

These are the changes from 25f75d5d to ac0ff186. No test lost an assertion, and each new one asserts what its name says.

| test | it fails when |
| --- | --- |
| `TestAClaimantFetchesACertifiedStatementThatOnlyItsHiddenPlanHas` | the fix of F1845 is taken out |
| `TestARepeatedApprovalIsNotConfirmedByADraft` | the fix of F1846 is taken out |
| `TestAListingIsReadFromItsOwnLine` | `Listing` parses the whole file |
| `TestALineIsTheSameOnlyIfAllItsFieldsAre` | only names are compared |
| `TestOnlyNewKeysAndProofsOfASuccessorAreChecked` | only names are compared, a proof is ignored, or a key is taken from the wrong position |
| `TestTheNextKeyIsTheOneAskedForAndIsNew`, `TestTheNextKeyIsOneOfSeveralInAnAgent` | the command is the old one, or takes the present key. The first also fails if another agent is accepted |
| `operate.txtar` | an empty flag, a copy of the present key or an empty file of lines is accepted, each by itself |

`BenchmarkApprove` only times. Its replica accepts any approval.

The fix of F1845 only adds a fetch of what is known to be certified, and that of F1846 only removes an early success. A successor's key still skips its check only if the predecessor has the same key with the same proof. None of these weakens a check.

## After the last two fixes

A repeated proposal now waits for its own handover ([F1846](bugs/F1846-a-draft-confirmed-an-approval.md)), and a batch gets its 202 only once most replicas have all of it ([F1847](bugs/F1847-a-202-for-a-digest.md)).
Someone who wrote neither fix played twelve runs at 387b5782, once each, on six cores. **All twelve held,** as they had before. The other 256 were not played again.

| subject | runs |
| --- | --- |
| changes that wait | `lossy-hand-downs`, `lost-receipt`, `wipe-pending`, `burst-and-lost-disks` |
| batches | `batches-under-fire`, `large-changes` |
| failing replicas | `last-replica`, `cramped-replicas` |
| orders | `repeated-orders` (marked as starved, at 85% busy), `late-withdrawal` |
| handovers | `tempest-and-handovers`, `handovers-under-fire-in-one-boot` |

The authority's tests pass, with their storms. Each fix's test fails when that fix is taken out: the repeat gets "conflict", and the batch gets a 202 and is then not published.

Neither fix was seen to do harm. In a simulation, a proposal was repeated behind the draft at all three replicas, and each repeat waited and then succeeded. A withdrawal behind the draft still got "conflict".
A batch was sent to the leader and to a standby, with all three replicas up and with one down. Its 202 took 77 to 106 ms of simulated time, at most 4 ms more than without the fix.

One gap was found by reading, and not played. A replica whose disk refuses a batch counts towards the 202, as F1847 says, but [the specification](../docs/spec.md) says that the change is then on most replicas' disks. Restarts could drop such a batch. It would not have been confirmed.
