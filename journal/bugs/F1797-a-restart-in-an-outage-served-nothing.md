# F1797: a replica that restarted in an outage served nothing

**How it showed.** In `witness-rollback-storm`, such a replica said 503 of every statement for two minutes.

**Cause.** A replica counts as caught up only on a leader's word, and while too few witnesses answer, no claim can end.

**Fix.** After 2 s without a leader it serves by number what it has, as a witness does that cannot catch up. It gives no head and denies nothing. It still serves nothing that it has only on one witness's word.

**Tests.** `TestAReplicaThatRestartsInAnOutageServesWhatIsHeld`.
