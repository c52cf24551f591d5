# F5006: a revoked administrator's order took effect

**Who found it.** A model testing the writers' API.

**How it showed.** An administrator was revoked while two replicas were cut off. Ten seconds later it asked those to revoke a registrar, and got 503. When the cut ended, the registrar was revoked.

**Cause.** The side that was cut off judged the bearer by its old orders, and every later leader carries out the revocations and withdrawals that any replica shows it (rule 10).

**Fix.** A named token's order begins only after the replica has caught up, which takes a leader that has just seen that it has no successor. The token is then looked at again. So no order begins after its giver's revocation was confirmed.

**Cost.** An administrator's order takes a round trip more. While the witnesses and a replica are all out of reach, only the main token can revoke.

**Rejected.** A strike that names its giver needs a new field in plans, which are in the journal, where the last release could not read it.

**Test.** `TestAReplicaThatMayBeBehindBeginsNoAdministratorsOrder`.
