# F2551: a replica that is just cut off refuses a good roster

**Found by** a model checking a record of the core.

**How it showed.** A replica was cut off at a handover. For up to 2 s it gave 422 to the true next roster, and `halden roster propose` tried no other.

**Cause.** The replica judged by its own head. By reading, the same held for the 409 of a withdrawal, and for a 403 by a token that had changed.

**Fix.** Before any of those refusals a replica catches up, or else says 503. If it had missed a handover, it judges the request again. If it had missed an order about the token, it says 503.

**Cost.** Such a refusal takes up to 50 ms and a round trip to the leader more, and is a 503 while nobody leads. In a siege, a replica still judges a roster by its own head.

**Test.** `TestOnlyACurrentReplicaRefusesByItsRosterOrItsTokens`. It has one replica, so it plays neither the withdrawal nor the second judgement.
