# Absent names fail safe

**The problem.** In an unsigned or opt-out zone, no short proof shows that a name has nothing below it ([F2517](bugs/F2517-a-light-resolver-cannot-say-nxdomain.md)). A light resolver gave NODATA for such a name.
That says that the name exists, and for nearly every such name it was false: 32,316 of 94,012 answers in [the first comparison](answers-from-proofs.md#what-cannot-be-proved).

## The options

| option | gives | costs | |
| --- | --- | --- | --- |
| [A trailer](a-trailer-for-empty-names.md) that witnesses check from version 8 | NXDOMAIN and wildcards | No certificate shows that its signers checked it, since a witness may run 0.7.1 or go back to it. So no reader of this release could trust it, and the rule below is needed all the same. Every node must save a second trie, which took 0.6 to 10.9 s to make for a million names | not in this release |
| The trailer, with a second aggregate signature | The same, at once | A second signature from every witness in each statement that changes the zone | only reasoned |
| A further line in the statement | The same, at once | Every reader of 0.7.1 stops | only reasoned |
| The resolver reads the whole zone once | The same, after 70 MB for a million names | It is no longer light | [built before](bugs/F2517-a-light-resolver-cannot-say-nxdomain.md) |
| Refuse such a zone at the start | No wrong answer | An upgrade would take the whole zone away from a running resolver. A zone can also turn to opt-out later | only reasoned |
| **SERVFAIL for just those names** | No wrong answer, and every delegation | No NXDOMAIN | **chosen** |

The last changes no format, and nothing in a witness or a replica. It works with servers of 0.7.1.

## What the rule needed

**An empty non-terminal must still have an answer.** To validate `shop.co.tld`, Unbound, BIND and PowerDNS ask for the DS record of `co.tld`, and fail if that fails. A server cannot find a name below another without an index of the whole zone.
But the resolver has asked for the delegation by then. So the light resolver remembers one name below each of 4,096 others. It proves that name anew, which shows the empty one to exist.
All four resolvers go on to the full name when their minimised question for `co.tld` fails.

**The guard must tell this SERVFAIL from an outage.** In an outage it goes on with the delegation that it has, which would have kept a removed domain alive. So the reply has the extended error 21, and the guard takes it for an answer.

**Wrong guess:** that the hints could be taken from each proof. A delegation that the cache of proofs answered then left none. They are now taken from each reply.

## What it measured

Each stock resolver, behind the guard, got 6,000 questions at about 500 a second, about an opt-out zone of 1,000 unsigned delegations. Of those, 5,000 were for absent names, and all got SERVFAIL. One run each:

| | Unbound | BIND | Knot Resolver | PowerDNS |
| --- | --: | --: | --: | --: |
| of 500 domains just below the apex, resolved | 500 | 500 | 500 | 500 |
| of 500, each below an empty non-terminal of its own, with hints from proofs | 404 | 139 | 500 | 141 |
| the same, with hints from replies | 500 | 500 | 500 | 500 |
| questions that reached the light resolver | 28,669 | 7,513 | 21,811 | 7,027 |

So no resolver gives the zone up, but Unbound and Knot Resolver ask four or five times for each absent name.

## What it costs

- Mail to a mistyped domain waits in a queue, where it would have bounced at once.
- A resolver that serves stale answers may go on serving those of a removed domain, since it sees a failure.
- With strict minimisation of names, a domain below an empty non-terminal without an NSEC3 record fails. This and the last were only reasoned.

`setup` says so when it meets such a zone, and the resolver logs it once.
