# A leader is judged by its headway

**The problem.** Ten criteria made a leader give way, and each looked at one sign of health. A path that loses only large packets passed them all, and the log stood for good: [F5085](bugs/F5085-a-leader-whose-large-packets-are-lost-keeps-the-lead.md).

| option | verdict |
| --- | --- |
| polls as large as the largest packet | It would never change the leader in vain. But it is one more sign of health, which the next fault would pass, and witnesses of earlier releases refuse a longer question |
| a standby claims when the log stands | A claim takes a threshold of answers and rules out a hand-down. The leader is the one who knows what waits |
| **a leader whose work stands still resigns to an able replica** | Chosen. No new message. It is the eleventh criterion, and the others stay, since each acts in a half to a twentieth of its time |

## What a change of leader in vain costs

The first version looked only at whether a statement, a batch or the orders had moved. Three tests then failed, and each showed a real cost.

| the test | what it showed | the rule now |
| --- | --- | --- |
| `TestAConfirmationWaitsForTheWitnesses` | While no statement can be signed, the sitting leader still confirms orders. A successor writes none before all that it adopted is published | A leader stays while too many witnesses say that they cannot sign, or are forgetful, and while it carries out orders |
| `TestTheLeaderSaysWhatWaitsForWitnessesWithoutAFreeInode` | The batch had arrived, and the witnesses could not store it. Each new leader began with an empty queue, and hid the cause | An offer counts only until the median witness has all its blocks |
| `TestAnEmptyStandbyCopiesManyQueuedBatches` | No witness answered any offer, and 33 queued batches were thrown away | And only while witnesses answer it. A leader that they do not hear gives way by their hellos |

The first guard counted the witnesses that are reachable. That was wrong: a witness that misses two rounds is not, so a leader whose proposals were lost blamed the witnesses. It goes by their hellos alone.

**Backing off.** Each replica waits twice as long each time, from 3 s up to 192, and forgets that after ten minutes. With every proposal lost, the lead changes at most three times in the third and fourth minutes.

**Not coming back.** A replica that is nearer to the rest would get the lead back after 3 s. So one whose successor publishes within 3.4 s counts as unable for a minute, and its status says why.
The story then showed a halt of its own: it gives each leader the fault in turn, and the third had no able successor. So a leader with none tries one that is unable, and a replica that leads is judged anew.

## What is left

If every replica is behind the same faulty path, the lead goes round, and an order that comes later waits until the log goes on. A batch's examination is not watched, so a gate that hangs goes unnoticed.
