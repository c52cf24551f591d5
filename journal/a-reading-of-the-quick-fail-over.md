# A reading of the quick fail-over

**The problem.** [The quick fail-over](a-successor-finishes-the-work.md), [the handover in a rush](a-handover-in-a-rush.md) and [the fuller stream](a-stream-that-fills-its-links.md) each relax a rule, and came with their authors' tests.
This is a second reading, which looked for two stamps at one number, a lost certificate or change, a crash, or a late tick with a quarter of the witnesses lying.

## What it found

| | the argument | what it left out |
| --- | --- | --- |
| [F3800](bugs/F3800-a-successor-could-stamp-a-stranded-draft.md), two stamps | A successor does only what its predecessor could do | The predecessor also needs the drafts before to be lodged |
| [F3801](bugs/F3801-two-leaders-could-own-a-handover.md), two stamps | Only one leader has drafted and lodged the handover | That holds for one ballot, and a leader outlasts its ballots |
| [F3802](bugs/F3802-near-liars-could-discredit-every-relay.md) | To ask everyone early costs only packets | It also had every relay judged late |
| [F3803](bugs/F3803-the-tags-secret-outlasted-a-change-of-key.md) | Only replicas know the tags' secret | So does whoever stole the key from one |

The first two rest on the same fact: two leaders can draft the same bytes. The model already had a mutant for that, `certificate-stands-in-for-lodging`. So a new rule should be held against the old mutants first.

The storms found none of the four. Before the fixes, 2,806 new seeds passed: 1,126 plain, 515 with a fail-over, 400 stories, 133 relayed, 32 with a handover and 600 with a thinking adversary.
Of 1,486 more after the fixes, one found [F3804](bugs/F3804-a-certificate-was-served-before-the-last-was-held.md), which is older than the quick fail-over. Seed 38,101,097 crashed the thinking adversary itself, which is mended.

## What held

- **A resumed round,** and a successor that takes a draft for lodged because its round has begun. A stamp needs a copied plan, so every successor has that statement.
- **A successor that takes the head for held** on its predecessor's word. It serves the next certificate from most of the replicas' disks, as any leader may. That now has a test.
- **`Lodge.Early`** is not signed, so a relay can set it. That puts off a repair by 190 ms at most.
- **Tags** cover the ballot, the nonce and the statement. A witness without a key makes one that the leader does not accept.
- **Unpacking** is bounded by the block's size. A standby that deals checks the roster and every index.
- **A draft that is applied early** is used only for a stamped statement with the same bytes and changes, and those bytes name the parent.
- **The assertions** of the signer and the roll call. No message that we could think of breaks one.

## Rule 16 in the model

| try | result |
| --- | --- |
| four witnesses, and 200,000 walks | They missed both mutants |
| the same, with each leader's drafts fixed | One mutant took 22 s to find by a search. The other was not found in 40 s |
| **one witness that stands for a threshold,** and a rival that reaches no replica | Chosen. Every state is tried: 2.3 million and 84,000. Both mutants are found in about 3 s |

A new kind of move also changed every walk's draws, and the walks then missed an old mutant. So the move shares the weight of another. The four worlds called `everything` have it too, with liars.
The model does not have the unlodged statement after a handover, so F3801 rests on its argument and its tests.

## The tests

Each test of the fail-over was run with its mechanism taken out, and all but one failed. That one allowed a successor 200 ms, but asked by a helper that itself waits 5 s. It now measures the time.
No test fails if a witness does not wake for the end of `Lodge.Early`. In the test, it asks for repairs all the same.

The simulator now charges a restarted replica only for the difference from its saved indexes. It charges no processor time for reading those, so the case of F2701 is a little kinder than a real restart.

## Storms that fail, in 38943846 too

Of 250 seeds from 38,000,001 with `--with last_replica`, six fail. That option kills all replicas but one on top of a storm, and does not look at what else the storm does.

| seed, less 38,000,000 | the storm | the verdict |
| --- | --- | --- |
| 34, 61, 231, 251 | A replica's disk is lost or old, the others die for good, and every witness is silently rolled back | Two statements at one number. No disk is left that remembers the first, which is limit L1 |
| 116 | Every witness loses its ledger, one replica its disk, and the others die for good | No copy of the first certificate is left to serve |
| 293 | Seven witnesses of eight are rolled back | A handover waits for a replica with the whole history. Not traced |
