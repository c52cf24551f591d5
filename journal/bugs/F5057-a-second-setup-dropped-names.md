# F5057: a second `setup monitor` silently dropped names

**Found by** a model following the guides.

**How it shows.** A name is added to `/etc/halden/monitor-names.txt`. Setup is run again with all its flags, and overwrites the list with the old source. The name's hijack raises nothing.

**Cause.** Setup never looked at what was watched, and the unit ran with `--forget`.

**Fix.** Setup refuses lists that leave out a name of the machine's lists or of the monitor's state, and names it. It passes `--forget` to the unit only if it is given that, and then says which names go. See also [F5461](F5461-half-a-list-passed-for-the-whole.md).

**Tests.** `TestASecondSetupOfAMonitorLeavesNoNameUnwatched`.
