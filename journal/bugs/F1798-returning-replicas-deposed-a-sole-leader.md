# F1798: replicas that returned deposed a sole leader

**How it showed.** In `no-operator@40`, two wiped replicas came back. One claimed 140 ms after it had begun to listen, and a tick took 3.3 s.

**Cause.** The two met each other first, and were a majority. A process listens for 300 ms before it stands, but that time began before it read the first zone.

**Fix.** The time begins once it has read its files.

**Tried, and taken out.** A new process waited 700 ms more for any listed replica that it had not met. Then two old disks that were cut off from the rest still led after the 2.5 s that their tests allow.
So two replicas that take over 300 ms to meet a sole leader still replace it, which costs one claim.

**Tests.** `TestReplicasThatReturnDoNotDeposeASoleLeader` fails without the fix.
