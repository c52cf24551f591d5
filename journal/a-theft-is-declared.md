# A theft is declared

**The problem.** Replicas inferred a thief from outbid claims, and from orders that no listed replica had written. But a replica that was rebuilt without
the next key does exactly what a thief does. One guess let a thief withdraw the change of key across a restart (F2261). The opposite guess had replaced
replicas besiege the true leader (F2440). [A rule by the replicas' disks](a-thief-by-the-replicas-disks.patch) lost confirmed orders.

**The rule.** Until the operator declares a theft, every order of the key counts. The declaration is in the next key's file, so no order can withdraw it.
Sieges, the detection of foreign orders, and petitions for a proposal are gone. Only approvals are still gathered without a leader.

| question | choice | what else was weighed |
| --- | --- | --- |
| How does a leader know that the reset has been made? | A bit in the proposal | The next key's seal alone does not show it: a replica with that key seals the thief's tokens too, before the declaration |
| What keeps a thief from setting that bit? | A replica without the declaration refuses such a plan, and clears the bit in orders from the witnesses | A secret from the next key. The thief can read the orders, so it would learn that |
| Which replicas are heard? | Those that sign a challenge with the next key, over the declared roster's id | The list, which the thief may have written |
| Whose transport keys are believed? | Only those that the next key has endorsed | The challenge alone. A thief with a backup of a replica's folder took its name, and had that replica answer for it (F3307) |
| May a lone replica break a thief's hold? | Only once the operator has taken the others out of `authorities` | The old rule let any replica with the approvals claim, so one that was cut off fought its own leader |
| Do earlier approvals count? | If their sum verifies | To drop them costs 1,400 operators a second command. To take them unverified lets a thief spoil the handover |
| What counts of the plans in the journal? | Only their orders, less refusals that bind for longer than any replica would write | To keep them whole was the first version. A second reader's single plan, with a far head or a later roster, then stopped the log past the declaration (F3300, F3301) |
| Whose serial and refusals hold? | Those of the newest plan, or of orders with the next key's seal | The thief's orders can name a head or pages that never come |

**What it costs.** Every submitter needs a new token. If all replicas have lost their disks, and no orders with the next key's seal are left, the highest serial and the recent refusals are lost too.
A thief who writes orders that do not open now stops the log until the declaration. It could already do so by outbidding every claim.
