# F1254: `/readyz` did not see a view's forwarder that answers only for some names

**Found by.** That was not recorded. It is what the fix of [F1252](F1252-a-forwarders-failure-passed-for-unbounds.md) left.

**How it showed.** A forwarder took the place of the view's `forwarders { };`. It served one TLD and refused all else. BIND gave its answers for that TLD, and `/readyz` succeeded.

**Cause.** Without `forward only`, BIND asks the copy once a forwarder has refused. So the question about the empty zone gets the right answer. And operators with views of their own copied our lines by hand.

**Fix.** The line is now `forward only; forwarders { };`, and an operator's view includes `bind-view.conf`, which `setup` writes.

| the operator | BIND 9.18 |
| --- | --- |
| has forwarders among the options | does not ask them |
| has forwarders in a view that includes the file | does not start, for the root; for another zone, does not ask them |
| deletes the list | does not start |
| puts a forwarder into the list | never asks the copy, so `/readyz` fails |
| deletes the whole line | may go round the copy, and `/readyz` fails within 5 s |

BIND now logs at each start that it has seen no forwarders.

**Not chosen.** With the line inside the root's zone statement, BIND does not start if the options have forwarders, which is the common case. BIND's configuration on disk need not be what it runs, and the unit cannot read it.

**Second fix**. BIND stops minimising a question once it has tried a forwarder. So a name on the way to the answer is then not cached, which its TTL shows 3 s later. A second empty zone, which no forwarder covers, shows whether BIND minimises at all: if it does not, nothing is seen, and there is no false alarm.

**Cost.** Four more questions to BIND every 3 s.

**Tried,** by hand: to ask the DNS server for a delegation's DS and NS records, and compare them with the copy. With the line deleted, BIND failed for the DS record. But an Unbound with a forward zone gave both rightly, and forwarded the rest.
At one question a second, a million names would also take 12 days.

To ask for a new name below each delegation would send the children's servers one question a second from every resolver.

**Third fix,** which replaced those two. Behind [the guard](../setting-the-guard-up.md) a forwarder gets no question about the zone unless the operator has declared it.

**Fourth fix** (F3350). `setup` refuses a DNS server whose files load the zone, or one above it, from a file or over HTTP. Of all these cases, only that one lets somebody else's key answer.

| not chosen | why |
| --- | --- |
| The guard refuses the resolver's connections to ports 80 and 443 | Lists of blocked names come the same way, and would silently grow old. A copy in a file would stay |
| `/readyz` fails while the files have a local zone or a response policy | An operator who must block names would never be ready. A policy that comes by transfer, or a rule in Lua, does not show its names there |

**Still open.** A copy that is added after `setup`, or that a file in another place loads, is not seen. A local zone or a response policy for some names sends no packet, and so is not seen. That is L15 of [the threat model](../../docs/threat-model.md#what-is-not-promised).

**Tests.** `TestSetupRefusesACopyOfTheZoneOrOfOneAboveIt`, `TestAForwardZoneAnswersOnlyIfItIsDeclared` and `TestAForwarderForEverythingGetsNoQuestionOfTheZone`. `TestBugReadyWhileTheOperatorAnswersForSomeNames` is marked.
