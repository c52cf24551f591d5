# Where the guard gets the addresses of servers

**The problem.** The guard passes a question only to a server that the cosigned delegation leads to, so it must know the addresses of servers without glue. It asked the resolver, as a client.
That gave a former server a way to stay ([F5027](bugs/F5027-a-former-server-kept-its-domain.md)), multiplied a hostile domain's work ([F5039](bugs/F5039-one-question-caused-thousands.md)), and failed wherever the resolver treats clients otherwise than itself ([F5040](bugs/F5040-the-guard-asked-as-a-client.md)).

Only the chosen option was built.

| option | why not, or why |
| --- | --- |
| Ask only the resolver's cache | Unbound refuses that by default, and the cache still has the former server's word |
| Take the resolver's word, but keep a doubtful server from renewing it | The former server would stay for a TTL of its own choice, up to a day |
| Resolve every name in the guard | A second resolver, with root hints, and blind to the operator's stub and forward zones |
| Take any glue from outside | Any registrant could give a server's name an address |
| **Read passing replies, trace guarded names, and ask the resolver for the rest** | Chosen |

**Which outside replies count.** The guard does not know for which zone the resolver has asked a server. But that zone holds the question's name, so the server may speak for that name and all below it. With QNAME minimisation that covers the usual glue.
An address of the zone's own servers or an ancestor's is never taken from such a reply, since it would turn the registry's server into the domain's.

**What it costs.** `BenchmarkUncachedRate` with Unbound, two runs each on a shared machine, before and after all of this release's changes to the guard: in the zone, 13,400 to 13,500 answers a second became 12,500 to 12,700. The guard's CPU for a name went from 104 to 113 µs to 126 to 133. Outside the zone nothing changed beyond the noise.

**The price in safety.** The addresses are not validated, and neither are the resolver's own. Whoever is on the path to a hoster's servers can misdirect an unsigned domain, as without the guard.
