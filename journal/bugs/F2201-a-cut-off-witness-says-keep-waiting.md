# F2201: a witness that was cut off told followers to keep waiting

**Found by** a model that checked a record of clients' requests.

**How it showed.** It answered `/entry/N` with 204 for as long as the cut lasted, though N was long published. The specification says 503.

**Cause.** The wait's end became 204 before the rule on denials saw it.

**Fix.** A witness without news says 503. Replicas and archives, which have caches with many followers before them, answer as before.

**Cost.** In an outage, a cache cannot keep a witness's answer to its followers.

**Tests.** `TestAWitnessWithoutNewsSendsFollowersOn`, which failed before.
