# F822: a thief's orders withdrew the change of the key, as often as it liked

**How it showed.** A tester of [F730](F730-a-change-of-the-key-left-orders-behind.md)'s fix had a thief of the key escrow empty orders every 0.3 s. The leader took them over, which dropped the proposal and its approvals.
Eight rounds of proposing and approving changed nothing (D108).

**Cause.** A leader took over any escrow that outranked its log, and could not tell a thief from another leader.

**Fix.** The next key tells them apart, for the thief lacks it. A leader that has one seals every label with it, and that seal is empty until the key is proposed.
A marked log that is not in doubt has all that its own replicas have escrowed. So while it proposes a new key, an escrow that outranks it and lacks that key's seal is not the authority's (`guardingKey`).
The leader neither takes that over nor replaces it. It says so, orders are "not yet safe", and the key changes a minute after the next roster is ready.

To ignore every such escrow would be simpler, and would lose the confirmed orders of a second set of replicas, even if no key is being changed.

**Cost.** A second set of replicas that runs beside the first, which the guide forbids, and does not have the next key either, is the same as a thief. Its orders are taken over if the roster is withdrawn, or the replicas are all restarted,
and are left behind if the key changes. Before the proposal, and to a leader in doubt, a thief can still give orders, as the threat model says. A label is 28 bytes and a length longer while a next key is configured.

**Tests.** `TestAThiefsOrdersDoNotWithdrawAChangeOfTheKey` fails without the fix. `TestTheOrdersOfOtherReplicasAreTakenOverDuringAChangeOfTheKey` has what the fix must not lose.

**Attack.** A tester proposed the key before all replicas had it, and a leader without it took the thief's orders over. Such a leader now takes none: `TestALeaderThatLacksTheNextKeyTakesNoOrdersOfAThief` failed before.
Another had the key in an ssh-agent that was empty. A leader now takes such orders over only once that key has signed, and so can tell (`TestALeaderWhoseNextKeyDoesNotSignTakesNoOrdersOfAThief`).
