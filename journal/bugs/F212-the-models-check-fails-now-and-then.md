# F212: the model's check failed now and then

**How it showed.** On a busy machine, `model/check` once said that `old-disk-signs-again` breaks the promise, where it only reaches its goal. That would have failed CI.

**Cause.** Spin's replay was piped into `grep -q`, which leaves at the first match. If Spin was still writing, it died of that, and under `pipefail` the match counted as none.

**Fix.** The replay goes to a file.

**Cost.** None.

**Tests.** On that case's trail, with the machine busy, the old line failed 99 times in 400, and one that reads all of the replay never. There is no test in the tree, since no pipe is left to race.

**Attack.** Another reader went through the fix, by reading only, and found nothing more.
