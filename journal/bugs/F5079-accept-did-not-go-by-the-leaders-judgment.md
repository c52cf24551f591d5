# F5079, F5080: `halden primary accept` did not go by the leader's judgment

**Found by** a model testing the connector to the registry's signer, in 0.8.0.

**How it shows.** After one edit by hand in an unsigned zone, `accept` refuses the version that is held back, since its serial is not above the published one. It advises a flag that it does not have (F5079). And its dry run shows no objection to a version that the gate holds back for a key that signs too early (F5080).

**Cause.** The command judged for itself. It compared the serial with the published one, where a follower compares it with the highest that was taken. It ran a gate of its own, with the default policy and no memory of keys or losses.

**Fix.** A replica that follows the primary keeps the gate's last refusal, and tells the holder of the token at `GET /primary/held-back`. The dry run prints that refusal. A version reaches the gate only if its serial is the highest so far, so the refusal also shows that an unsigned version may get the next free serial. `accept` then makes the very change that the follower would have made.

**Cost.** The command waits up to 3 s for a replica that is down.

**Open, and not shown in CI.** If no replica that it asks has yet been refused, or all are of 0.8.0, it judges for itself as before.

**Tests.** `TestAHeldBackVersionIsAcceptedByItsSerial`.
