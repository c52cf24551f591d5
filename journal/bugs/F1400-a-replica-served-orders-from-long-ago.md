# F1400: a replica that had been away served before it had the leader's orders

**How it showed.** In the simulator, before one consensus was released. Two replicas were kept apart for 20 s, while a token was revoked. For a moment after their return, they took that token for good.

**Cause.** A replica began to serve on the leader's keepalive, which can come before that leader's plan.

**Fix.** One that is not serving begins only with a plan of the present ballot. One that is serving goes on through a fail-over.

**Tests.** `TestOldDisksThatWaitedForTheRestAskTheWitnessesAgain` failed before and passes now.
