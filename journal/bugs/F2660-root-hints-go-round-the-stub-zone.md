# F2660: root hints send Unbound round the stub zone

**Found by** the author of the fix of [F2052](F2052-unbound-answers-wrongly-from-its-copy.md). It concerns a stub zone for the root, whole or light, and no copy.

**How it shows.** An operator adds a `root-hints` line after `setup`, or installs the file by hand beside one. Unbound then asks the root servers. `/readyz` fails.

**Cause.** Unbound reads root hints first, and ignores a second set of servers for the root.

**Still open.** `setup` refuses such a line in `/etc/unbound/unbound.conf`, or in what that includes, before it writes a stub zone. A model testing the fix found that it did so only with `--unbound`, so that the upgrade itself could bring this about. But no file can overrule the line. Hints of our own would replace the stub zone too, and Unbound would go on from them to the servers in the root's NS records. An empty `auth-zone` without fallback stops the questions to halden as well. Both were read in the source, and not run.

**Cost.** `setup` cannot tell whether Unbound is in use. So one who runs BIND or Knot Resolver must remove the line from an idle Unbound too.

**Tests.** `TestBugRootHintsSendUnboundToTheRootServers` is expected to fail. `TestALightResolverIsNotReadyWhileUnboundGoesRoundIt` shows the alarm, and `TestSetupGivesAnUnboundWithRootHintsNoStubZone` the refusal.
