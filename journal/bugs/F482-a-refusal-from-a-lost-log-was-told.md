# F482: a refusal from a log that was lost was told, and the change was published

**How it showed.** In write storm 1001123, three of five replicas went back to old disks just after a refusal, and were rebuilt. A fourth ran all the while, dropped its log and followed them. It then told the sender
that the change never would be published. The leader had never heard of that refusal, and published a late copy.

**Cause.** A replica's memory of refusals outlives its state, so that they go on binding. It also went on telling them, and took the new log's statements for the ones that make them final.

**Fix.** Once the state has been replaced, only the refusals in the new one are told (`lapsed` in `authority/refusals.go`). The others still bind at that replica, and within 20 statements are renewed, as after an outage.

**Cost.** Later than that, a repeat at that replica gets 503 until the change is judged anew.

**Tests.** `TestARefusalFromALogThatWasLostIsNotTold` fails without the fix.
