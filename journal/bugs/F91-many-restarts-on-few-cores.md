# F91: many witnesses that restart on few cores make ticks late

**How it showed.** 400 witnesses share one core, and 100 of them restart together with the root zone. Ticks take 3.5 to 4.4 s, and the backlog lasts for 20 s.

**Cause.** The core is short. With no fault each witness takes 2.07 ms a statement, so 400 use 83% of it. The restarts, and the slow rounds that follow, add 2 to 4 s of work, most of it at once: loading the zone,
meeting the sample, and catching up. Whatever is queued behind that waits for it.

**Tried.** Whether the leader's repeated asks keep the overload going. With none after 800 ms, the worst tick went only from 3,809 ms to 3,582, and promise 5 needs those asks on lossy paths, so they stay.

- *Putting off the sample,* by a random multiple of the time that the start took: 3.7 to 4.0 s, against 4.3. Not kept.
- *Making the zone's hashing and applying free,* to find the bound: 2.1 s. So that is the work that counts. A young ledger has no saved snapshot, and applies its first batch again at each start.
- *Saving the snapshot after any batch of over half the zone:* 2.7 s with three seeds, and the case passes. But then all witnesses write the zone in the same second, after every re-signing. Those that share a core share a disk, where
  their votes would wait behind 560 MB, and the simulator gives each its own, so it cannot show that. Spread over a minute, the saves come too late for this case. It is not kept until it has been measured with real processes.

**Tests.** `crowded-restarts` in `checker/findings` and `TestOverloadPassesWhenWitnessesRestartWithTheRoot` are expected to fail. With `--cores 2` the worst tick is 1.7 s. `TestOverloadPasses` has the root's size too, with swallowers, and passes.

**Measured again** with large zones on disk, nothing has changed for the root, and the worst tick is 4.7 s. [Playing the target](../playing-the-target.md#the-aims) has the figures.

**Still open.** If hundreds of witnesses share one busy core and many of them restart at once, ticks can take over 4 s until they have loaded the zone. Restart them a few at a time, or allow a core for every 200.
