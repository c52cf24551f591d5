# The whole check, with cheaper approvals

Someone who wrote none of the code played all 268 ordinary runs of [the check](../review/promises/README.md) at ac0ff186, in 11 lanes on 32 cores. **So far, 222 have held.**

**No run lost a confirmed change or order, or gave a wrong answer,** but for `silent-snapshot`, which is the limit L1. Reading the fixes found one false refusal.

## What is new

**A repeated proposal is refused behind the draft of its own handover,** against D302. It gets "conflict: the handover has been issued, and cannot be taken back", though the same request succeeds before the draft and after the handover. Nothing is lost.
`admitsProposal` does not ask which roster the draft has. To see it, propose `next.Roster` again in `TestARepeatedApprovalIsNotConfirmedByADraft`, once the draft is made. The same happens without the fix of F1846.

**A leader that loses four in five incoming packets often leads for over 3 s,** against D151. `deaf-leader` broke in two rounds of three, on cores that were 28% busy. The run counts whole seconds, and may give up after two. So twelve more rounds were timed, on two cores that were 86% busy.
Nine took 1.3 to 2.8 s, and the others 3.6, 5.3 and 8.2 s. Statements went on, and every confirmed change was published. [The known issues](../docs/known-issues.md#seen-but-not-yet-shown-by-a-test) mention this, and its cause was not traced.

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
| `operate` | Nor were nginx and BIND | not yet |
| `far-keeper` | `halden dev` had given a witness port 19500, which the run wants for its detour | not yet |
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
