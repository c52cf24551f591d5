# Several zones on a machine, and Knot Resolver

**Several zones.** One process for all zones would share a port and a unit. But one log's evidence would stop all of them, and one large zone would take the others' memory. So each has a
process, as an instance of a systemd template. The first keeps the plain unit, so nothing moves in an upgrade. The templates are made from the plain units at release.

Unbound takes a file for each zone. BIND takes each view only once, so setup joins the statements of the views.

**Knot Resolver 5** has no stub zone. What was weighed:

| way | why not |
| --- | --- |
| `policy.STUB`, `policy.FORWARD` | They need a server that recurses, and a referral is no answer to them |
| root hints | Only for the root, and the zone's own NS records in the cache replace them |
| `prefill`, for a whole copy | It only warms the cache. When a record expires, the zone's own servers are asked |
| rewriting the zone cut in a `produce` layer | The cut is read from the cache after that layer has run |

So the file replaces the function that chooses a server, through LuaJIT's FFI. That is no stable interface, so the file refuses other major versions, and a `checkout` layer fails any packet for the zone that would go elsewhere.

With that alone, a new name got NXDOMAIN from a cached NSEC record, and a wildcard was answered while halden was dead. The file now keeps the zone's NSEC and NSEC3 records out of the cache, so each denial takes a request.

Knot Resolver 5.6 answers SERVFAIL if NSEC records deny a name by a wildcard that is an empty non-terminal. It does the same with Knot DNS as the server.
