# F96: a test stopped a node before that had logged

**How it showed.** `TestScripts/byhand` failed 16 times of 319 on busy cores.

**Cause.** It waited until the replica had counted two refusals, and then stopped the stranger, which might not have read either yet. Its addresses were also among those that the system gives to outgoing connections.

**Fix.** The test waits for the line in the stranger's log, and takes its ports from `testport`. Both came with `87c172f`.

**Cost.** None.

**Tests.** `checker/findings/stress/byhand-stranger` plays the story in many copies on busy cores.
