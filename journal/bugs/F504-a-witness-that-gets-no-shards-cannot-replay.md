# F504: a witness that gets too few shards could not replay

**How it showed.** On a path that passes only the first 20 packets of a burst, a witness that was 20 statements behind replayed none. It waited 10 s, and then fetched the whole zone.

**Cause.** Once it had been back for half a second it asked only for shards, which come in one burst and are never repeated.

**Fix.** Of six tries for a run, the last two ask for a plain answer. The case now takes 4.9 s.

**Tests.** `TestAWitnessGetsByWithoutShards` fails without the fix.
