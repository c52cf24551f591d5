# F49: halden status said "All is well." of a replica that served nothing

**How it showed.** With the disks of all three replicas lost and the log stopped, `halden status` on each said "All is well." and exited
with 0.

**Cause.** It ignored whether the node serves readers.

**Fix.** A replica or a witness that does not serve is a trouble, so the status is never better than `/readyz`.

**Cost.** None.

**Tests.** `TestSummarize` has a case for each role, which fails without the fix. `status-says-all-is-well.sh`, which first showed it,
passes.

**Attack.** A second reader checked only the changed test, which is stricter than before.
