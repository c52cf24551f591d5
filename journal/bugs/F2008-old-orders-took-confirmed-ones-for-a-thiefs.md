# F2008: a replica's old orders made confirmed ones look like a thief's

**Found by** a model testing the operator's tools.

**How it showed.** A new key was proposed. While one replica was cut off, the others withdrew it, deleted it, and confirmed a revocation. The first replica then led alone, and the revoked token published. Restoring all replicas from backups did the same.

**Cause.** [F822](F822-a-thiefs-orders-withdrew-a-change-of-the-key.md)'s rule: while a key is proposed, orders without its seal are a thief's. The replica judged that by its own orders, however old, and by what the others had said at any time.

**Fix.** `foreign.go`. Orders are passed over only if every replica that the newest plan lists has answered the claim, and has the next key now. They must also be the very processes of that plan's set, or hold a petition, which is the operator's word that there is a thief.

Two weaker rules were weighed. The answers of all replicas are not enough, since every disk may be old: the model's `disks-name-the-thief` shows that. A release that the next key signs at the withdrawal fails when the key is withdrawn because it is lost.

**Cost.** If a replica restarts or is away during a change of the key, and a thief writes orders just then, those are taken over, as they are before the proposal. They may withdraw the roster, which must then be proposed and approved again.

**Tests.** `TestAReplicaThatMissedTheWithdrawalOfAKeyTakesOverTheLaterOrders` and `TestBackupsFromBeforeTheWithdrawalOfAKeyUndoNoOrder`. The model finds the story as `one-replica-names-the-thief`.
