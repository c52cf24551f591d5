# One consensus

**This is a design, and it is not built yet.** [`model/consensus`](../model/consensus/rules.go) checks rules 1 to 13. What is marked [r] is only reasoned.

The authority runs Raft among its replicas, a Paxos for lodging and another for the escrow, and reconciles them in 15,267 lines. 178 of the 404 bugs on
record are there. The design keeps one Paxos with one ballot, whose acceptors are the witnesses. No replica's disk is needed for safety.

Its first version had been read twice for holes. Writing it down as a model showed seven more, and the checker has a counter-example for each. The repairs
made it smaller: no order needs two rosters, no message readmits a witness, and a hand-down is a claim with another quorum.

Numbers are for 2,000 witnesses: a **threshold** is 1,400, and a draft is **lodged** on 263 of a panel of 400.

## The values

| value | fields | order |
| --- | --- | --- |
| **ballot** | roster's generation, time, random number, sub-ballot. The first three name a **claim** | field by field |
| **draft** | ballot, statement, payload | by ballot, at one number |
| **orders** | ballot, serial, **head** (number and hash of a certified statement), entries: tokens, replicas, proposal, approvals, refusals | ballot, then serial |
| **plan** | ballot, serial, the claim's set, head, the pending statements with their payloads, how far those are lodged, and the newest orders that the leader has written or else adopted | ballot, then serial |

Adopted orders keep their writer's ballot, serial and head until they are written again. A process uses a ballot once: it never leads from what its disk says.

## The rules

Each has a function in [`rules.go`](../model/consensus/rules.go), under this number, and a mutant that breaks a promise without it.

**Claims**

1. Nobody answers or keeps anything of a ballot below its promise, and to answer or keep raises the promise. A leader that claims anew names the ballot that it
   **renews**. Whoever admitted exactly that ballot until then **spares** it: it goes on keeping its drafts, orders and plans, until it keeps something of the new ballot or promises another claim.
2. A ballot dated over 5 s ahead is refused, in any message. A ballot is of the next roster only once the handover is certified, and its claim carries that certificate.
3. A claim needs the answers of a threshold of witnesses, with no time-out. An answer counts only once the leader has all that it names, or something that outranks that.
   One that shows a draft or orders of a higher ballot is a refusal. Of the replicas' plans, the newest and no other is one more answer. A renewing leader's own plan, as it is when the claim ends, is among those.
4. The leader starts from the newest statement that a certificate, a stamp, a plan's lodged mark or the head of the highest orders shows. It ignores every draft of a lower ballot than those orders.
   Then it adopts the highest draft at each next number, whatever that holds, until one is missing or does not follow.
5. The chain outranks the orders. A refusal of a change that the chain holds is dropped, and so is a withdrawal of a roster that it hands over to.

**Statements**

6. A leader drafts no change that its chain has, adopted drafts included, and none that its orders refuse or whose token they lack. It may draft as soon as the claim ends.
7. A draft is stamped once it, and every draft since the statement that the leader started from, is lodged **under this ballot**. A certificate does not stand in for that at the leader.
   A witness that has synced a certificate at or past a draft's number says that it keeps the draft, if rule 1 allows. It lets go of a draft only for a higher ballot's at that number, or for a synced certificate.

**Orders**

8. A leader writes orders only once all that it started from and adopted is certified, and they name a head that includes it. An order is confirmed, or a refusal told,
   only from orders of the leader's own ballot that a threshold keep. A refusal goes into them only once the changes that it was judged behind are certified [r].
9. A leader drafts a handover only once a threshold of the next roster keep its newest orders. Behind a handover, drafted or adopted, a ballot drafts nothing and writes nothing.
   An adopted handover is lodged again at once. Orders wait for the next roster's claim.
10. A revocation or withdrawal also goes at once to the replicas, beside the plan, and those are merged by union. A leader judges by all that it is shown, and writes them with its next orders.

**Hand-downs**

11. A claim's **set** is the replica processes that answered it, the leader's own included. One that restarts is another process. No draft or orders go to a witness until most of the set have a plan with them, payloads and pages included.
12. A process of the set promises each sub-ballot to one successor. That leads once most of the set have promised, if the newest plan among them is of this claim. It goes on by rule 4 from that plan alone.

**Witnesses that forget**

13. A witness that knows that it has forgotten sets a **floor**, 15 s after its start. It keeps nothing of a ballot dated before that, and answers no claim until it keeps the orders of a later ballot.
    It says so in its hello, and the leader renews.

## What each node holds

**A witness** has one store, the keeper. All of it is synced before any answer that depends on it. In memory it has only downloads that are under way.

| field | invariant |
| --- | --- |
| `promised` | at least the ballot of all that it has answered or kept |
| `spared` | none, or the ballot that `promised` renews, if this witness admitted that when it promised |
| `drafts` | one at each number above its synced certificate, with its whole payload. To bound them, refuse one that is over two windows ahead, and catch up. Never evict |
| `orders` | the highest that it has been given whole |
| `floor` | none, or later than the time of any ballot that it can have promised before its loss |

| state | enters when | does |
| --- | --- | --- |
| *remembering* | it is set up; it keeps orders dated at or after the floor; its operator gives `end-sit-out` | everything |
| *forgetful* | a sit-out begins, or the keeper is damaged or missing | keeps only what is dated at or after the floor, and answers no claim |

A plain restart is no loss, or a power cut of 601 witnesses would stop the log for good. The floor is dated as a sit-out is, by the later of the witness's clock and its
peers' median, and its 15 s are the same sum. So rule 13 rests on A4, and if that fails the witness counts among the liars. No other rule's safety depends on a clock.
The mirror must hold the keeper as well as the signing record [r]. Otherwise 601 restores within one boot, which cost nothing today, either stop the log or go unnoticed.
No signing rule looks at the keeper.

**A replica** has on disk its ledger, its outbox, `promised` and `spared`, the newest `plan`, and the `revoked` set. In memory it has its process's random name, and to whom it promised the last sub-ballot.
The hand-down needs none of that synced, since a restart leaves the set. The syncs are for the limits below. An entry of `revoked` names one token or one proposal by a random
ID, never by a name that can be used again, and is dropped once safe orders have carried it out [r].

**A leader** is the life of one ballot, and is all in memory.

| field | invariant |
| --- | --- |
| `plan.chain` | only grows. It extends every statement that a lower ballot has stamped or ever will |
| `base ≤ plan.lodged ≤` the chain's number | every draft above `base` and up to `lodged` is lodged under this ballot. Nothing above `lodged` is stamped |
| `adopted` | the chain's number when the claim ended. No orders are written until that is certified |
| `entries` | have all that a lower ballot has confirmed or ever will, and refuse or withdraw nothing that the chain holds |
| `copied[replica]` | the plan's serial that a process of the set has. Witnesses are sent only what most of those cover |
| `safe`, `inherited` | the highest serial of orders that a threshold of this roster keep, and of the next |

| state | leaves for | when |
| --- | --- | --- |
| *standby* | *succeeding* | the leader is silent, and this process is of its set |
| *standby*, *succeeding* | *claiming* | it is of no set, or most of the set do not answer, or none has a plan |
| *claiming*, *succeeding* | *adopting* | rule 3, or rule 12 |
| *adopting*: drafts, lodges and stamps | *leading* | `adopted` is certified. It then writes orders at once, even if they have not changed, for rule 13 |
| *leading*: also writes orders | *bequeathing* | the next roster is approved and ready |
| *bequeathing*: ticks go on, and orders wait | *ended* | the next roster keeps the newest orders, and the handover is drafted. It may return to *leading* until then |
| *adopting* | *ended* | the chain has a handover |
| *ended*: lodges and stamps what it has | *claiming*, from the next roster | the handover is certified |
| any | *standby* | it has reason to think itself outbid. Safety never needs that: in the model no leader stands down |

A **renewal** is a second leader, in *claiming*, beside the first in one process. It changes the set, and readmits witnesses. When it ends, the first drafts and writes no more, but may
finish its lodgings and stamp them. Liars can ask for renewals, so make at most one in 10 s. That readmits a witness before its sit-out ends [r].

## The messages

| message | to | answer |
| --- | --- | --- |
| `Claim{ballot, renews}` | witnesses | `Promise{ballot, certificate, votes, drafts, label of orders}` |
| `Claim{ballot, renews}`; with a sub-ballot it asks for a hand-down, and names the set | replicas | `Standing{ballot, process, plan, revoked}` |
| `Plan{plan, revoked}` | replicas, which take only a newer one | `Copied{ballot, serial, process, revoked}` |
| `Lodge{draft}` | the panel | `Kept{ballot, number}` |
| `Escrow{label of orders}` | the roster; in *bequeathing* the next one too | `Escrowed{ballot, serial}` |

Any may be answered by `Outbid`, with the signed ballot that was promised. All may be lost, repeated or late. A claim needs no nonce, since its ballot is used once.
Payloads and pages are fetched by digest. A witness never sees a successor's claim, so each draft and label must prove its own ballot. If a key in memory signs them, each process needs its own, vouched for by the authority [r].

## What is promised

| | up to 500 liars | up to 799, with sound replicas | up to 799 |
| --- | --- | --- | --- |
| a certified statement is never replaced, which is promise 2 and has its own model; a change is published at most once | yes | yes | yes |
| every later leader has a confirmed order | yes | yes | yes |
| one stamp at a number; a claim finds every stamp, and so every confirmed change | yes | yes | **no** |
| nothing is published that was refused or withdrawn, or sent after its token's revocation was confirmed | yes | yes | **no** |
| a sole replica with an empty disk and a threshold can publish, confirm orders and readmit everyone | yes | yes | **no** |

Replicas are **sound** if every claim hears two of three, and none of their disks is lost or old. Then a revocation also holds from the moment that two have it, with no witness.
Of five replicas, a set of three has a majority that a claim can miss, so there a plan must be on three [r].

Three things follow, and the threat model must say them.

- The first version said that over 500 liars cost only a second stamp. They can also publish a revoked or refused change: a deposed leader that no replica stops lodges with the liars, and
  witnesses sign whatever is stamped (`many-liars-pass-a-revoked-change`). Raft prevents that today. It is the price of going on without a majority. And a second stamp can split the witnesses, which stops the log (`many-liars-stop-the-log`).
- A witness whose loss goes unnoticed counts among the liars (`unnoticed-loss` holds, and `unnoticed-loss-beside-a-liar` does not). So does one after `end-sit-out`.
- If those who remember are no threshold, the log waits for their operators. That is L2, and with up to 500 liars it is the only dead end that was found.

## The holes

`model/check NAME` prints each. A, B and C are ballots, and u, v and w honest witnesses.

| name | the first version | what happens | repair |
| --- | --- | --- | --- |
| `certificate-stands-in-for-lodging` | stamp if every earlier draft is certified or lodged | A lodges its second draft, but not its first, which is empty. B finds a gap, and makes its own empty first, **with the same bytes**, and another second. B's first is certified. A sees that, and stamps its second | rule 7 |
| `readmitted-without-its-promise` | a witness that forgot is readmitted by a leader whose ballot a threshold has accepted since | w promises B, and forgets. u and v accept A, which readmits w and lodges on u and w. B now hears v, and has its threshold without that draft | rule 13 |
| `readmitted-without-its-draft` | the same | A lodges on u and w. w forgets, and is readmitted with the orders only. B hears v and w | rule 13: a later ballot's orders name a head that includes it |
| `adopted-refusal-stands` | adopted orders are confirmed once they are written again | A writes a refusal, which only a liar gets. B publishes the change. C adopts both, and tells the refusal | rule 5 |
| `drafts-of-every-replica-count` | replicas' answers add to the witnesses' | A.1 has a revocation on two replicas. The deposed A then drafts that token's change, on the third. A.2 adopts it | rule 3: the newest plan only |
| `next-key-outranks` | a claim by an approved next roster's key outranks all others | Witnesses promise such a claim, and the roster is withdrawn. Nobody can outbid it, ever | no such rank: see below |
| `drops-drafts-before-the-sync` | as today, a witness drops drafts for a certificate that is not synced, since votes then show the statement | A lodges on u and w. v answers B, and only then signs, with u. w drops the draft, loses the certificate in a power cut, and answers B | rule 7 |

A thief of the present key must still not be able to outbid the change of that key for ever. Make that a filter, and no rank: for a minute after a claim that an approved next key has also signed, a
witness promises no ballot that lacks such a signature [r]. To refuse is always safe, and rule 2 lets the owner outbid the thief within seconds.

The first version also had a circle, which needed no search. A leader that adopted a handover could write no orders until it had lodged that, and could not lodge it until the next roster held its orders. Rule 9 ends it.

## What else was weighed

| question | chosen | rejected, and why |
| --- | --- | --- |
| when orders may be written | once the adopted chain is certified. They then need no mark but their head, and that holds up to 799 liars | once it is lodged again: a round sooner, but the mark is then only as good as the panel |
| orders during a handover | none, for a second or two | on both rosters: a second count in every confirmation |
| a forgotten promise | a floor by the clock, which needs no message | a list of returned witnesses in the orders, whose older answers a claim discards: no clock, but 2,000 more entries and a readmission message. Two rounds for each claim: a round trip more. Neither was modelled |
| a claim by the leader | it spares its own ballot | it stops lodging meanwhile: over a second on the worst paths, whenever a replica restarts or a liar says that it forgot |
| a statement whose stamp is known | it is stamped again at once | lodging it again: needless, and on the path of a fail-over |

Two guesses were wrong. It seemed that orders which are written behind certified statements need name no head, since a claim would see the votes. But answers can be older than the votes (`orders-name-no-head`).
And rule 13 at first had the witness fetch the certificate that the orders name. The mutant without that held in all its 7.7 million states, because the orders show that head themselves, so the rule went.
The checker was wrong once too. To save states it had a threshold sign in one step, and so could not split the witnesses. That showed only because each limit must have a counter-example.

## What the model leaves out

- **Time.** Who stands and when, duels, and how long anything takes. That a replica gives its head only for 2 s after a lodging. How long keys and refusals are remembered. Ballots are dated in the order in which their claims begin.
- **The claim after a handover** comes before the next lodging, and may make that tick late on the worst paths. Measure it. To claim ahead of the certificate is not safe as it stands, since another leader can draft the same handover behind newer orders [r].
- **Contents.** The gate, payloads, batches, the window, the outbox, approvals, and orders that undo others. There is one change, one token and one handover. A liar that withholds is silent, and what an honest node names can be fetched.
- **Keys.** Thieves, the sealing of orders for two keys, and which replicas are listed.
- **Chance.** A panel either has too few liars or too many.
- **A replica that is resumed from a snapshot of its memory.** It keeps its process's name, and so breaks rule 11.
- **Late plans.** A replica gets the leader's present plan or none. Drafts, orders and claims may be late by any amount.
- **The upgrade.**

The worlds are small, and [the model's page](../model/README.md#the-authority-with-one-ballot) has their bounds. All 64 million states of 27 of them were tried, and held.
Two of those, `pipeline-on-a-panel` and `handover-and-withdrawal`, now get only random walks, to keep `model/check` short.

## The upgrade [r]

Today a draft's ballot is a time in milliseconds, an escrow's is a generation and a number, and a witness remembers the highest Raft term that has inquired.

1. Witnesses go first. The keeper takes over the old drafts, the highest at each number, and the old escrow. Both rank as before among their own kind, and below every new ballot. A witness that is sitting out gets a floor.
2. Old orders hide no draft and name no head, since the two old ballots cannot be compared. The first new orders hide all old drafts.
3. Until it promises a new ballot, a witness serves the old leader as before. From then on it gives **no answer** to an old lodging, inquiry or escrow. To report a later term is not enough: the old leader counts such keepers once it has committed a barrier.
4. The replicas restart together, once a threshold with some margin can answer a claim. A witness that cannot is absent. It must not count as a keeper, as one of version 5 does today.
5. A replica imports its ledger, its waiting changes into the outbox, and its orders at the rank of their marker. Raft's pending statements become payloads only, and **never a plan**: an old disk's could outrank a lodged draft.
6. Rolling a witness back after it has promised a new ballot is an unnoticed loss.
