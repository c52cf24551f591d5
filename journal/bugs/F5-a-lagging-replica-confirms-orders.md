# F5: a lagging replica confirmed orders that were never carried out

**How it showed.** A revoked token still published, a withdrawn roster took office, and a removed replica still voted, each after a confirmation.

**Cause.** A replica judged an order by its own state, however old. And a leader could issue a handover behind a withdrawal that it had proposed and not yet applied.

**Fix.** An order first puts an entry that does nothing through the log, and is judged only once that has come back: so by a state that is newer than the order (`authority/order.go`). One that takes something back always makes its own entry, which keeps out an earlier order that is still on its way. A leader proposes a handover or a change of the proposed roster, never both at once.

**Cost.** One more commit for each order.

**Tests.** The twelve tests of the finding, from `TestBugACutOffReplicaConfirmsAWithdrawal` to `TestBugARosterThatIsProposedAtACutOffReplicaIsProposed`, and `TestAnOrderAtAReplicaThatServesAndLagsIsNotJudgedByItsOldState`; by hand, `stale-orders` and `late-revoke`. Where a test sets its scene with a replica away, it now takes "in effect, but not yet safe" for that step.

**Attack.** Without the first entry and the own one, 2 of 600 write storms found a confirmed revocation that did not hold, and `TestAnOrderAtAReplicaThatServesAndLagsIsNotJudgedByItsOldState` failed. The storms give no orders about the roster.
