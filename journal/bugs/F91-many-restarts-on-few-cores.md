# F91: many witnesses that restart on few cores make ticks late

**How it showed.** 400 witnesses share one core, and 100 of them restart together with the root zone. Ticks take 3.5 to 4.4 s, and the backlog lasts for 20 s. `TestOverloadPasses` has only twenty names, and does not show it.

**Cause.** The core is short. With no fault each witness takes 2.07 ms a statement, so 400 use 83% of it. The restarts, and the slow rounds that follow, add 2 to 4 s of work, most of it at once: loading the zone,
meeting the sample, and catching up. Whatever is queued behind that waits for it.

**Tried.** Whether the leader's repeated asks keep the overload going. With none after 800 ms, the worst tick went only from 3,809 ms to 3,582, and promise 5 needs those asks on lossy paths, so they stay.
Starting at a low priority would shed the work, but the simulator's cores have no priorities, and it was not built.

**Tests.** `crowded-restarts` in `review/findings` is expected to fail. With `--cores 2` its worst tick is 1.5 s.

**Still open.** If hundreds of witnesses share one busy core and many of them restart at once, ticks can take over 4 s until they have loaded the zone. Restart them a few at a time, or allow a core for every 200.
