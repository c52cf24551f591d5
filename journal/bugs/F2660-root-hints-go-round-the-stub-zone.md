# F2660: root hints send Unbound round the stub zone

**Found by** the author of the fix of [F2052](F2052-unbound-answers-wrongly-from-its-copy.md), which widened it from some zones to the root of every Unbound.

**How it shows.** An operator adds a `root-hints` line after `setup`, or installs the file by hand beside one. Unbound then asks the root servers. `/readyz` fails, and names the line.

**Cause.** Unbound reads root hints first, and ignores a second set of servers for the root.

**Still open.** `setup --unbound` refuses such a configuration before it changes anything, but no file can overrule the line. Hints of our own would replace the stub zone too, and Unbound would go on from them to the servers in the root's NS records. An empty `auth-zone` without fallback stops the questions to halden as well. Both were read in the source, and not run.

**Tests.** `TestBugRootHintsSendUnboundToTheRootServers` is expected to fail. `TestALightResolverIsNotReadyWhileUnboundGoesRoundIt` shows the alarm.
