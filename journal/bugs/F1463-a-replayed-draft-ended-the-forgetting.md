# F1463: a replayed draft of version 6 readmitted a forgetful witness

**How it showed.** By reading, before any release. A liar passed an old draft to a witness with an empty disk, which remembered again after its sit-out, without a recall.

**Cause.** A leader of version 6 writes no recall, so any draft of that version counted as the sign that one leads.

**Fix.** Only a draft that a replica itself lodges counts, after the sit-out.

**Tests.** `TestOnlyALiveLeaderOfVersion6EndsTheForgetting`.
