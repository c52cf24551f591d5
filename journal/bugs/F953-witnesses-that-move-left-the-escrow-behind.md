# F953: witnesses that moved were without the escrow for a minute

**How it showed.** A tester of the operator's tools moved all four witnesses by the guide, within a minute, and then restored the replicas from before a confirmed revocation. The token was back (D82).

**Cause.** An export has only the signing record, and the leader asked a witness that had once confirmed the escrow only once a minute.

**Fix.** It asks as soon as a hello shows that the witness has started anew, until that has the escrow again.

**Cost.** One small message for each witness that restarts.

**Tests.** `TestWitnessesThatMoveGetTheOrdersAgainAtOnce` failed before.

**Attack.** A tester moved them while the replicas were down, so that nobody asked. `halden witness export` now writes the escrow in a second file, and `import` takes it: `TestAWitnessThatMovesTakesTheEscrowAlong` failed before.
