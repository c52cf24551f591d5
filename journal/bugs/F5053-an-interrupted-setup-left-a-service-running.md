# F5053: an interrupted setup left a service running

**Found by** a model following the guides, at 0.8.0.

**How it shows.** The first `setup resolver` is interrupted while it waits for the zone. `--undo` says that the machine takes no zone, and `halden-resolver` goes on.

**Cause.** `setup` started the service before it wrote the plan, by which `--undo` goes.

**Fix.** An interrupted `setup` [goes back](../setup-goes-back.md) by itself, also if its terminal is lost. `--undo` writes the plan last, so it can be repeated.

**Test.** `TestAnInterruptedSetupLeavesNothingRunning`.

**Cost.** After Ctrl-C a large zone is no longer fetched in the background.

**Open, and not shown in CI.** If `setup` is killed outright at that step, the service stays until `setup` is run again. It changes no answer.
