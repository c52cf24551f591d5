# F100: the lab reported false losses after a handover

**How it showed.** A run with handovers ended with violations of promise 3, though nothing was lost.

**Cause.** At its end the lab asks signers for what they signed. It also asked witnesses that a handover had dropped, and numbered the signers by the first roster.

**Fix.** It asks only signers that the last roster still lists, and finds them by name (`keepers` in `lab/load/fetch.go`). That came with `87c172f`.

**Cost.** None.

**Tests.** `TestTheLastFetchAsksOnlySignersThatAreStillListed`. The first case, `HANDOVER='10 10' checker/play lab/scenarios/failover.json OUT --witnesses 40 --duration 50`,
now holds in the lab's check and in the independent one, with both handovers.

**Attack.** The lab no longer asks a witness that has left the roster for what it signed. `checker/promises/by-hand retired-signer` does.
