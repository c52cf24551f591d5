# One consensus

**This is the design, as it was written before the code.** [The manual](../docs/consensus.md) describes the consensus as it is now. [`paxos/rules.go`](../internal/protocol/authority/paxos/rules.go) has the rules as they were built, where a replica keeps its promise only in memory. [`model/consensus`](../model/consensus/rules.go) checks rules 1 to 14. What is marked [r] is only reasoned.

The authority runs Raft among its replicas, a Paxos for lodging and another for the escrow, and reconciles them in 15,267 lines. 178 of the 404 bugs on
record are there. The design keeps one Paxos with one ballot, whose acceptors are the witnesses. No replica's disk is needed for safety.

Its first version had been read twice for holes, and the model showed seven more. The second was then held against the promises and the bugs on record, which showed
[twelve more](#holes-in-the-second-version). This is the third.

Numbers are for 2,000 witnesses. A **threshold** is 1,400, and a draft is **lodged** on 263 of a panel of 400. A claim is **wide** with 1,699 answers: the other 301 and 799 liars cannot lodge a draft.
A roster of up to 100 lodges on a threshold, so there every claim is wide.

## The values

| value | fields | order |
| --- | --- | --- |
| **ballot** | roster's generation, count, random number, sub-ballot. The first three name a **claim** | field by field |
| **draft** | ballot, statement, payload | by ballot, at one number |
| **orders** | ballot, serial, **head** (a certificate), **recall** (ballot and serial of the last orders that were written to readmit witnesses), and [entries](#the-orders-r) | ballot, then serial |
| **plan** | ballot, serial, the claim's set, head, the pending statements with their payloads, how far those are lodged, the last certificate that has left the leader, what the gate remembers, and the newest orders that the leader has written or else adopted | ballot, then serial |

Adopted orders keep their writer's ballot, serial and head until they are written again. A process uses a ballot once: it never leads from what its disk says.

A process is named by a key that it makes at its start and keeps in memory. A claim's **warrant** is the authority's signature on its ballot, the ballot that it renews, and the keys of the processes that were in touch when it began.
Every draft, plan and label of orders is signed by one of those keys, and travels with the warrant. So a hand-down asks no slow signer, and a stolen data folder can lead nothing [r].

## The rules

Each has a function in [`rules.go`](../model/consensus/rules.go), under this number, and a mutant that breaks a promise without it.

**Claims**

1. Nobody answers or keeps anything of a ballot below its promise, and to answer or keep raises the promise. A leader that claims anew names the ballot that it
   **renews**. Whoever admitted exactly that ballot until then **spares** it: it goes on keeping its drafts, orders and plans, until it keeps something of the new ballot or promises another claim.
2. A claim's count is one more than the highest that its process has seen. A count above the receiver's clock, in Unix milliseconds, is refused in any message, so a thief cannot use the counts up. No honest count comes near that.
   A ballot is of the next roster only once the handover is certified. A witness syncs that certificate before it promises such a ballot, and shows it to whoever it then refuses [r].
3. A claim needs the answers of a threshold of witnesses, with no time-out. An answer counts only once the leader has all that it names, or something that outranks that.
   One that shows a draft or orders of a higher ballot is a refusal. Of the replicas' plans, the newest and no other is one more answer. A renewing leader's own plan, as it is when the claim ends, is among those.
   Unless it is wide, or a renewal that has heard most of the listed replicas, a claim gives the other witnesses and the replicas 1.5 s more, as today [r].
4. The leader starts from the newest statement that a certificate, a stamp, a plan's lodged mark or the head of the highest orders shows. It ignores every draft of a lower ballot than those orders, or than the newest plan.
   Then it adopts the highest draft at each next number, whatever that holds, until one is missing or does not follow. One whose payload does not give its root does not follow.
5. The chain outranks the orders. A refusal of a change that the chain holds is dropped, and so is a withdrawal of a roster that it hands over to.

**Statements**

6. A leader drafts no change that its chain has, adopted drafts included, and none that its orders refuse or whose token they lack. It may draft as soon as the claim ends.
7. A draft is stamped once it, and every draft since the statement that the leader started from, is lodged **under this ballot**. A certificate does not stand in for that at the leader.
   A witness whose synced certificate includes **that very statement** says that it keeps the draft, if rule 1 allows. For any other draft up to there it sends the certificate.
   It lets go of a draft only for a higher ballot's at that number, or for a synced certificate. It refuses a second draft under one ballot and number, and second orders under one ballot and serial [r].

**Orders**

8. A leader writes orders only once all that it started from and adopted is certified, and they name a head that includes it. An order is confirmed, or a refusal told,
   only from orders of the leader's own ballot that a threshold keep. A refusal goes into them only once the changes that it was judged behind are certified [r].
   **A successor writes none:** it renews first. A leader writes the next serial only once the last is safe, and orders that come meanwhile share it [r].
   Those wait in the plan, and a later leader takes them as new if it finds no higher orders than that plan's [r].
9. A leader drafts a handover only once a threshold of the next roster keep its newest orders. Behind a handover, drafted or adopted, a ballot drafts nothing and writes nothing.
   An adopted handover is lodged again at once. Orders wait for the next roster's claim.
10. A revocation or withdrawal also goes at once to the replicas, beside the plan, and those are merged by union. A leader judges by all that it is shown, and writes them with its next orders.
    That was wrong: it must spare what a later order has affirmed ([F2009](bugs/F2009-a-failed-order-undid-a-later-one.md)).

**Hand-downs**

11. A claim's **set** is the processes of its warrant that answered it, the leader's own included. One that restarts is another process. No draft is stamped, and no orders go to a witness, until half of the set have a plan with them, payloads and pages included. Every hand-down meets that half.
12. A process of the set promises each sub-ballot to one successor. That leads once most of the set have promised, if the newest plan among them is of this claim. It goes on by rule 4 from that plan alone.

**Witnesses that forget**

13. A witness that knows that it has forgotten keeps nothing and answers no claim. Its hellos carry a random number, which is new at each start. The leader waits until all that it had drafted when it heard the number is certified,
    and writes a **recall**: orders with that head, which name themselves as the last recall. Once a threshold of others keep those, it sends them to the witness with the number, and that readmits it.
    A claim that finds a recall of which it did not know when it asked **asks everybody again**, and counts only the new answers.

**Beyond 500 liars**

14. A panel is enough only for a draft that processes of the set have at most of the **listed** replicas. Any other draft is lodged on a threshold.
    A ballot is **firm** if its claim heard most of the listed replicas, or was wide. Only a firm one confirms an order or tells a refusal. Any other publishes and writes orders as usual, calls them "not yet safe", and renews when it can be firm.

Rule 14 has three more parts, which matter only to rosters of over 100 [r]. Only a firm ballot changes the list, by one replica in a write. `--rebuild` makes a process's first claim firm, on the operator's word that no other runs.
And after a claim that had to wait by rule 3, no refusal or withdrawal is told until eight more statements are certified, as today. Those bury any stamp that lost disks and liars have hidden.

## What each node holds

**A witness** has one store, the keeper. All of it is synced before any answer that depends on it. In memory it has only downloads that are under way.

| field | invariant |
| --- | --- |
| `promised` | at least the ballot of all that it has answered or kept |
| `spared` | none, or the ballot that `promised` renews, if this witness admitted that when it promised |
| `drafts` | one at each number above its synced certificate, with its whole payload. To bound them, refuse one that is over two windows ahead, and catch up. Never evict |
| `orders` | the highest that it has been given whole |
| `forgetful` | set before anything is answered after a loss, and cleared with the orders that readmit |

| state | enters when | does |
| --- | --- | --- |
| *remembering* | it is set up; a recall readmits it; its operator gives `end-sit-out` | everything |
| *forgetful* | a sit-out begins, or the keeper is damaged or missing | keeps nothing, and answers no claim |

A plain restart is no loss, or a power cut of 601 witnesses would stop the log for good. No rule's safety depends on a clock. A leader makes at most one recall in 5 s, for all who have asked, since liars can ask too.
The promise and small drafts have room set aside, so orders that a full disk refuses stop no tick [r].
The mirror must hold the keeper as well as the signing record [r]. Otherwise 601 restores within one boot, which cost nothing today, either stop the log or go unnoticed.
No signing rule looks at the keeper.

**A replica** has on disk its ledger, its outbox, `promised` and `spared`, the newest `plan`, and the `revoked` set. In memory it has its process's key, and to whom it promised the last sub-ballot.
The hand-down needs none of that synced, since a restart leaves the set. The syncs are for the limits below. An entry of `revoked` names one token or one proposal by a random
ID, never by a name that can be used again, and is dropped once safe orders have carried it out [r].

**A leader** is the life of one ballot, and is all in memory.

| field | invariant |
| --- | --- |
| `plan.chain` | only grows. It extends every statement that a lower ballot has stamped or ever will |
| `base ≤ plan.lodged ≤` the chain's number | every draft above `base` and up to `lodged` is lodged under this ballot. Nothing above `lodged` is stamped |
| `adopted` | the chain's number when the claim ended. No orders are written until that is certified |
| `entries` | have all that a lower ballot has confirmed or ever will, and refuse or withdraw nothing that the chain holds |
| `copied[replica]` | the plan's serial that a process of the set has. Stamps and orders wait until half of those cover them |
| `firm` | no lower ballot can lodge a draft that it makes after this claim's end, with up to 799 liars |
| `safe`, `inherited` | the highest serial of orders that a threshold of this roster keep, and of the next |

| state | leaves for | when |
| --- | --- | --- |
| *standby* | *succeeding* | the leader is silent, and this process is of its set |
| *standby*, *succeeding* | *claiming* | it is of no set, or most of the set do not answer, or none has a plan. See [who stands](#who-stands-r) |
| *claiming*, *succeeding* | *adopting* | rule 3, or rule 12 |
| *adopting*: drafts, lodges and stamps | *leading* | `adopted` is certified, and it is no successor. It then writes orders at once, even if they have not changed |
| *leading*: also writes orders | *bequeathing* | the next roster is approved and ready |
| *bequeathing*: ticks go on, and orders wait | *ended* | the next roster keeps the newest orders, and the handover is drafted. It may return to *leading* until then |
| *adopting* | *ended* | the chain has a handover |
| *ended*: lodges and stamps what it has | *claiming*, from the next roster | the handover is certified |
| any | *standby* | it has reason to think itself outbid. Safety never needs that: in the model no leader stands down |

A **renewal** is a second leader, in *claiming*, beside the first in one process. It changes the set. It ends just as a draft is due, so that what it adopts is lodged again beside that draft.
The first leader then drafts and writes no more, but may finish its lodgings and stamp them. No witness can ask for a renewal, and none is ever put off: two restarts in a row would leave the set without a majority.

## The messages

| message | to | answer |
| --- | --- | --- |
| `Probe{nonce}`, which binds nobody | a few witnesses | `Seen{nonce, promised, certificate, newest draft, label of orders}` |
| `Claim{warrant, nonce}` | witnesses | `Promise{nonce, certificate, votes, drafts, label of orders}` |
| `Claim{warrant, nonce}`; with a sub-ballot it asks for a hand-down, and names the set | replicas | `Standing{ballot, process, plan, revoked}` |
| `Plan{plan, revoked}` | replicas, which take only a newer one | `Copied{ballot, serial, process, revoked}` |
| `Lodge{draft, nonce}` | the panel, or all | `Kept{ballot, statement, nonce}` |
| `Escrow{label of orders}`; to readmit, with the witness's number | the roster; in *bequeathing* the next one too | `Escrowed{label}` |

Any may be answered by `Outbid`, with the warrant of the ballot that was promised. All may be lost, repeated or late. Payloads and pages are fetched by digest.
A witness may have let go of what its answer named, so one whose answer does not count yet is asked again.

## Who stands [r]

None of this bears on safety.

- Sub-ballot *k* belongs to member *k* of the set, modulo its size, so two successors never split the promises.
- A replica that is in touch with most of the listed ones, none of which hears a leader, claims at once. Any other first probes 32 witnesses, again and again, and claims only when they have shown no new
  certificate or draft for an interval and a half. That time doubles whenever it is outbid. The probe also gives an empty disk the count and the last recall.
- A leader that is shown a higher warrant stands down only if a lodging or a write is overdue, or the claimant is in touch. A claim that died half-way then costs one more claim, and no duel.
- A replica that the orders do not list stands by, and does not exit, since it may be added again. With `--rebuild`, a process's first claim replaces the list by `authorities`.
- A replica that cannot open its own seals, or whose clock, disk or signer is at fault, stands last or not at all, as today.

## What clients are told [r]

A deposed leader can keep its set, so the replicas alone never show that an answer is current. A **check** is a lodging that was asked for after the request came. The next draft will do. At long intervals, the last is lodged again each second under a new nonce.

| answer | needs |
| --- | --- |
| a certificate, and the receipts of its changes | 80 holders, and most of the set |
| the head, or 404 past it | the last certificate that has left the leader, and either a lodging that was asked for within 2 s, or the word of every listed replica within 2 s, one of which has run since such a lodging |
| 401, 404 for a key, a list of tokens or replicas, or that an order is refused | a check |
| that an order succeeded, even if it changed nothing | a write, by rules 8 and 14 |
| that an order is in effect | most of the listed replicas have it. Otherwise the answer is "not known" |

**A change carries the time and the head's number at which it was first sent,** in the outbox too. The leader takes it only if it has read back the keys of every statement since, and its orders have every refusal since.
Otherwise an outbox on an old disk publishes a change twice, or after its refusal. So a leader with an empty disk ticks at once, and takes changes as it reads back. A replica checks the main token again each time that it sends from its outbox.

## The orders [r]

| entry | rule |
| --- | --- |
| a token: name, hash, scope, right to force, random ID | A change names the ID. The leader checks scope and force by its own entries. An imported token's ID is made from its hash |
| the last 10,000 revoked names | To revoke one again succeeds. A name that is neither here nor a token's fails, after a check. The same goes for removed replicas |
| when the last order took effect | An order that was sent before that gets 503, unless all is already as it asks. So a late copy never revokes a new token of the same name |
| the proposal: random ID, roster, approvals, whether history is abandoned | All lapse together. The file is on its panel before the proposal is confirmed |
| the highest serial | A change that puts the serial back is drafted only once safe orders of this ballot cover the serial that it replaces |
| refusals, and since when they are complete | Dropping one, for age or for room, moves that time |
| the replicas | After a removal the leader renews, which ends the removed process's warrant |

## Keys and thieves

Under Raft a thief of the key could spoil the escrow while the log went on. With one ballot, it can outbid the leader, and have every claim adopt orders that lack the proposal. The key must change all the same. The model has none of this.

1. A leader that is outbid still takes the proposal and its approvals, as "in effect". If the approved handover is then held up, it sends the witnesses a **guard**: the approvals, and its own ballots and label, signed by the next key.
2. A witness checks the approvals, and reads that key in the roster's file. For the guard's 10 s it takes no other ballot and no other label. To refuse is always safe, and rule 2 lets the owner outbid what the thief has left.
3. Orders that do not parse count as none. So do orders that do not open, but only if every listed replica has run since the last claim: an old disk knows nothing of a signer that has come since.
4. Once every replica has said that it has the proposed key, so do orders without its seal that outrank the plan's. Before, those of a second set of replicas without that key could be taken over, by withdrawing the roster.
   That trusted old orders: see [F2008](bugs/F2008-old-orders-took-confirmed-ones-for-a-thiefs.md).

Against a thief that claims every 20 or 100 ms, or that sends a label of the leader's ballot before each of its writes, only the guard gets the key changed. The design had each witness remember what its own operator had approved, and every warrant signed twice.
But `halden roster approve` does not reach the witness's process, and a guard costs nothing until it is needed.

Until enough operators have approved, a thief can stall the log. It can already end it, by two stamps at one number. Replicas that it keeps from finding a leader take the proposal and its approvals as a petition: see [F1420](bugs/F1420-a-thief-who-outbids-leaves-no-leader.md).

## After a handover [r]

The claim from the next roster would come before the next lodging, and make that tick late on the worst paths. To claim ahead of the certificate is not safe, since another leader can draft the same handover behind newer orders.
So **the statement after a handover is always empty.** Every leader then makes the same bytes, and the one that drafted the handover stamps them without lodging, beside its claim. That claim is a renewal. [That leader now waits for a quick claim instead](a-handover-in-a-rush.md#the-handover-itself), and drafts changes.

## What is promised

| | up to 500 liars | up to 799, with sound replicas | up to 799 |
| --- | --- | --- | --- |
| a certified statement is never replaced, which is promise 2 and has its own model; a change is published at most once | yes | yes | yes |
| every later leader has a confirmed order | yes | yes | yes |
| one stamp at a number; a claim finds every stamp, and so every confirmed change | yes | yes | **no** |
| nothing is published that was sent after its token's revocation was confirmed | yes | yes | yes |
| nothing is published that was refused or withdrawn | yes | yes | yes [r] |
| a sole replica with an empty disk and a threshold can publish, escrow orders and readmit everyone. With a wide claim it confirms them | yes | yes | **no** |

Replicas are **sound** if every claim hears most of them, and none of their disks is lost or old. Then a revocation also holds from the moment that most have it, with no witness.

The threat model must say these things.

- Over 500 liars can cost a second stamp, if a claim is not wide and hears no replica with the draft. That can split the witnesses, which stops the log (`many-liars-stop-the-log`). It is today's L11.
- A minority of the replicas confirms no order and tells no refusal while over 301 witnesses are away. It publishes all the same.
- A witness whose loss goes unnoticed counts among the liars (`unnoticed-loss` holds, and `unnoticed-loss-beside-a-liar` does not). So does one after `end-sit-out`.
- A replica that is resumed from a snapshot of its memory loses no confirmed order. But if it hands down, the successor may make a second stamp (`resumed-replica-costs-a-second-stamp`), and judges by old orders until it has renewed. Raft trusts such a replica too.
- If those who remember are no threshold, the log waits for their operators. That is L2, and with up to 500 liars it is the only dead end that was found.

## The holes

`model/check NAME` prints each. A, B and C are ballots, and u, v and w honest witnesses.

| name | the first version | what happens | repair |
| --- | --- | --- | --- |
| `certificate-stands-in-for-lodging` | stamp if every earlier draft is certified or lodged | A lodges its second draft, but not its first, which is empty. B finds a gap, and makes its own empty first, **with the same bytes**, and another second. B's first is certified. A sees that, and stamps its second | rule 7 |
| `readmitted-without-its-promise` | a witness that forgot is readmitted by a leader whose ballot a threshold has accepted since | w promises B, and forgets. u and v accept A, which readmits w and lodges on u and w. B now hears v, and has its threshold without that draft | rule 13 |
| `readmitted-without-its-draft` | the same | A lodges on u and w. w forgets, and is readmitted with the orders only. B hears v and w | rule 13: the recall's head includes it |
| `adopted-refusal-stands` | adopted orders are confirmed once they are written again | A writes a refusal, which only a liar gets. B publishes the change. C adopts both, and tells the refusal | rule 5 |
| `drafts-of-every-replica-count` | replicas' answers add to the witnesses' | A.1 has a revocation on two replicas. The deposed A then drafts that token's change, on the third. A.2 adopts it | rule 3: the newest plan only |
| `next-key-outranks` | a claim by an approved next roster's key outranks all others | Witnesses promise such a claim, and the roster is withdrawn. Nobody can outbid it, ever | no such rank, but [a filter](#keys-and-thieves) |
| `drops-drafts-before-the-sync` | as in [F1102](bugs/F1102-a-draft-went-before-its-certificate-was-synced.md), a witness drops drafts for a certificate that is not synced, since votes then show the statement | A lodges on u and w. v answers B, and only then signs, with u. w drops the draft, loses the certificate in a power cut, and answers B | rule 7 |

The first version also had a circle, which needed no search. A leader that adopted a handover could write no orders until it had lodged that, and could not lodge it until the next roster held its orders. Rule 9 ends it.

### Holes in the second version

It dated ballots by the clock, and a witness that had forgotten waited for a ballot dated 15 s after its start. Those with a name have a counter-example in the model.

| what happens | repair |
| --- | --- |
| Every clock is a month ahead for 8 s, as in the run `clocks-years-off`, and a replica claims. For a month, every ballot is then too low or too far ahead | rule 2: a count |
| A witness with a slow clock is readmitted without its drafts. Liars who say that they forgot have the leader renew every 10 s, and a leader that dies in a renewal cannot be succeeded quickly | rule 13: recalls |
| `many-liars-pass-a-revoked-change`, `minority-lodges-on-a-panel`: a deposed leader lodges with over 500 liars, after a revocation was confirmed. Raft prevents that today | rule 14 |
| `later-process-joins-the-set`: a replica pauses in its claim. Another helps to confirm a revocation, loses its disk, and joins the first one's set | rule 11: the warrant names the processes |
| `successor-writes-orders`: a replica that was resumed from a snapshot hands down an old plan, whose orders replace confirmed ones | rule 8 |
| A leader that was resumed lodges a draft at a number that is long certified. Every witness says that it keeps it, and the stamp is evidence | rule 7: only that very statement |
| Witnesses promise a ballot of the next roster, and a power cut takes the handover's only certificate. They refuse every claim that can still be made | rule 2: they sync it |
| A claim ended at 1,400 answers, where today one able witness is enough against over 500 liars | rule 3: 1.5 s more |
| An old outbox publishes a change again, as in F14 | a change carries its date |
| A deposed leader says 401 to a good token, as in F660 | a check |
| A thief's orders drop the proposal, or do not open and so end no claim, as in F822 and F471 | keys and thieves |
| One replica is upgraded alone, claims, and silences the old leader | the upgrade's step 4 |

## What else was weighed

| question | chosen | rejected, and why |
| --- | --- | --- |
| when orders may be written | once the adopted chain is certified. They then need no mark but their head, and that holds up to 799 liars | once it is lodged again: a round sooner, but the mark is then only as good as the panel |
| orders during a handover | none, for a second or two | on both rosters: a second count in every confirmation |
| a forgotten promise | a recall: one field in the orders, and seldom a second asking | a floor by the clock: see above. Two rounds for each claim: a round trip more, and on paper two losses in a row defeat it |
| over 500 liars and a deposed leader | rule 14, which is all in the leader | witnesses sign no stamp of a lower ballot than their orders: every proposal and vote would need a warrant, and a signing rule would look at the keeper. Always lodging on a threshold: five times the messages |
| a claim by the leader | it spares its own ballot | it stops lodging meanwhile: over a second on the worst paths, whenever a replica restarts |
| a statement whose stamp is known | it is stamped again at once | lodging it again: needless, and on the path of a fail-over |

Two guesses were wrong. It seemed that orders which are written behind certified statements need name no head, since a claim would see the votes. But answers can be older than the votes (`orders-name-no-head`).
And rule 13 at first had the witness fetch the certificate that the orders name. The mutant without that held in all its 7.7 million states, because the orders show that head themselves, so the rule went.
The checker was wrong once too. To save states it had a threshold sign in one step, and so could not split the witnesses. That showed only because each limit must have a counter-example.

## What the model leaves out

- **Time.** Who stands and when, duels, and how long anything takes. That a replica gives its head only for 2 s after a lodging. How long keys and refusals are remembered. Ballots rise in the order in which their claims begin.
- **Who knows of a certificate.** Every leader knows of one as soon as a threshold have signed, and none is ever lost.
- **Contents.** The gate, payloads, batches, the window, the outbox, approvals, and orders that undo others. There is one change, one token and one handover. A liar that withholds is silent, and what an honest node names can be fetched.
- **Keys.** Thieves, the sealing of orders for two keys, and changes of the list of replicas.
- **Chance.** A panel either has too few liars or too many.
- **A leader that is resumed from a snapshot of its memory.** Only standbys are.
- **Late plans.** A replica gets the leader's present plan or none. Drafts, orders and claims may be late by any amount.
- **The upgrade.**

The worlds are small, and [the model's page](../model/README.md#the-authority-with-one-ballot) has their bounds.

## The upgrade [r]

Today a draft's ballot is a time in milliseconds, an escrow's is a generation and a number, and a witness remembers the highest Raft term that has inquired.

1. Witnesses go first. The keeper takes over the old drafts, the highest at each number, and the old escrow. Both rank as before among their own kind, and below every new ballot. A folder from before the keeper has lost nothing.
   A witness that sits out is forgetful. Under the old leader it remembers again once its sit-out has ended, and it has whatever escrow that leader keeps.
2. Old orders hide no draft and name no head, since the two old ballots cannot be compared. The first new orders hide all old drafts.
3. Until it promises a new ballot, a witness serves the old leader as before. From then on it gives **no answer** to an old lodging, inquiry or escrow. To report a later term is not enough: the old leader counts such keepers once it has committed a barrier.
4. The replicas restart together, once a threshold with some margin can answer a claim. A witness that cannot is absent. It must not count as a keeper, as one of version 5 did.
   A replica whose probe shows no new ballot claims only with every replica in `authorities`, or with `--rebuild`. The same goes for ending a claim that finds no new orders, and so for the first start of a log.
5. A replica imports its ledger, its waiting changes into the outbox, and its orders at the rank of their marker. Raft's pending statements become payloads only, and **never a plan**: an old disk's could outrank a lodged draft.
   It shows those orders to claims. A folder of version 5 has no marker: its orders hold if the witnesses have none, and if the two differ, the leader writes nothing and takes no change until it is given `--orders`, as today.
6. Rolling a witness back after it has promised a new ballot is an unnoticed loss.

## The files

The lines are a budget. `paxos` does no I/O and reads no clock, so tests can script its conversations. Build it and the keeper first.

| package | files, each with its type | lines |
| --- | --- | --: |
| `ballot` | `Ballot`, `Warrant`, `Promise` (rules 1 and 2, for witnesses and replicas alike) | 200 |
| `keeper`, at the witness | `Keeper`, its store and mirror, and the import of old drafts and escrows | 600 |
| `authority/paxos` | `rules.go`, with the model's names; `Claim` and `Findings` (3 to 5); `Succession` (12); `Plan` and `Copies` (11); `Lodging` (7, 14); `Writer` and `Recall` (8, 9, 13); `Leader`, with the states above | 1,400 |
| `authority/orders` | `Orders`, a value; one `Order` type for each kind, with `Apply`; `Refusals`; `Union` (10); pages and seals, from `escrow/seal.go` | 750 |
| `authority/intake` | `Outbox`; `Queue`, with a share for each token; `Keys`, the index of the ledger; `Receipts` | 800 |
| `authority` | `Replica`, which only routes; `Peers`; `Candidacy` (who stands); `Standby`; `Drafter`; `Publisher` and holders; `Lease` (checks, and the head); `Handover` and history; payloads, signer, evidence, status | 2,600 |
| `authority/oldfolder` | `Read`, for the folders of Raft | 300 |
| `authority/gate`, `authority/full` | as they are | 2,350 |
| | | **9,000** |

`authority/consensus`, `authority/fsm` and `escrow` go, with their messages.
