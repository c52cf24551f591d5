# F2660: root hints send Unbound round the stub zone

**Found by** the author of the fix of [F2052](F2052-unbound-answers-wrongly-from-its-copy.md). It concerns a stub zone for the root, whole or light, and no copy.

**How it shows.** An operator adds a `root-hints` line after `setup`, or installs the file by hand beside one. Unbound then asks the root servers. `/readyz` fails.

**Cause.** Unbound reads root hints first, and ignores a second set of servers for the root.

**First fix.** `setup` refused such a line in `/etc/unbound/unbound.conf`, or in what that includes, before it writes a stub zone. A model testing the fix found that it did so only with `--unbound`, so that the upgrade itself could bring this about. But no file that was tried can overrule the line without harm.

**Tried,** with Unbound 1.17.1, a light resolver and a mock root, whose server also has `arpa` ([the script](../round-the-root-hints.sh)). The operator's line gave the same result before our file and after it.

| added to the file | without the line | with it |
| --- | --- | --- |
| hints of our own, for halden at port 53 | the root server's answer, since Unbound goes on to the root's NS records | the same |
| an empty `auth-zone` | SERVFAIL | SERVFAIL |
| one that falls back | right | the root server's answer |
| a forward zone for halden | right in the zone, and empty answers for every child | the same |
| `do-not-query-address` for the root servers | SERVFAIL for `arpa`, which has their addresses | SERVFAIL |
| a response policy that drops servers named `*.root-servers.net` | right | SERVFAIL |
| nothing, but `unbound-control stub_add` after the start | not run | right, until a reload |

The response policy alone fails safely at no cost in answers. But it needs the `respip` module, so the file must set `module-config`. Beside an operator's later line of that kind, Unbound did not start, and an earlier one would lose its modules, such as DNS64. That would harm operators who have no root hints, to guard those who were told to remove them and have an alarm. So it was not kept.

**Final fix.** Behind [the guard](../setting-the-guard-up.md) the root's questions are answered from the log at whichever address. The refusal is gone.

**Test.** `TestTheRootServersHaveNoSayInACosignedRoot`, in which every resolver has root hints.
