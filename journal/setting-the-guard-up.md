# Setting the guard up

**The problem.** A resolver was given the cosigned zone as a copy or a stub zone, by one of six files. That left the hijack open which Halden exists to stop: the registry's key could answer for a signed child
(F3001). It also took a search for zones that Unbound misreads, two empty zones and a tracer to see BIND's forwarders, 158 lines of Lua inside Knot Resolver, and a hold for older files. Seven bugs stayed open all the same.
[The guard](../docs/guard.md) needs none of that. This entry is about making it what `halden setup resolver` installs.

## What the resolver is still told

| | why |
| --- | --- |
| the zone's keys, as a trust anchor | no packet shows a root that has revoked its key, or a copy of a false root |
| for Unbound and BIND, a stub zone at 192.0.0.8, which leads nowhere | without it, a resolver that forwards everything forwards the zone too, and the zone needs its parent's servers. The earlier files gave both |
| for PowerDNS, `dnssec=validate` | Debian's validates only for a client that asks |
| for Knot Resolver, to empty its cache at a start | its cache is on disk, so a restart is no flush |

One plan, `/etc/halden/resolver.toml`, now has what `setup` was told, and all other files follow from it. Before, a zone's name and port were read back from Unbound's file.

## The trust anchor

| option | outcome |
| --- | --- |
| the anchor is whatever the log has | Weaker than before: witnesses cosign whatever a token publishes, so a token could bring in a key of its own ([F1080](bugs/README.md)) |
| RFC 5011 in the resolver | PowerDNS has none, and it waits 30 days, which no registry's rollover need allow |
| only keys that the anchor has signed | A registry that lists two DS records and swaps its key at once would fail until each operator acted |
| **those, or keys that the parent lists** | Chosen. A key that is both cosigned and listed is just what a resolver trusted before |

The first anchor is the log's, unless the resolver has validated other DS records. A later `setup` leaves the anchor alone, for `/readyz` itself advises running it.
A service of its own keeps the anchor, since it must write the resolver's files and reload it, and neither the guard nor `halden resolver` should have that right.

## The log's own addresses

A server's name is looked up for a second, and then its pinned addresses are tried. With the pins first, a server could not move. With `/etc/hosts`, it could not move for any program of the machine.

## /readyz

It relays the guard's own check, and says first if that fails. Its other causes are now about the zone, validation, and secondaries.

**A wrong guess:** that any new name makes a resolver ask. With a signed zone, and one denial in the cache, none of the four sent a question for a random name, even with CD set.
BIND did for `_ta-` names of type NULL, and Knot Resolver under `NO_CACHE`. Unbound and PowerDNS stopped at a cached denial of the name above, even with `domain-insecure`, or with aggressive denials off.
So no setting was shipped, and the guard shortens the TTL of that one denial.

**Found by a test that failed now and then:** PowerDNS that starts a moment before the guard has opened its device gives the root's servers up for 60 s. So the guard's unit now tells systemd when it is ready.

## What it costs

- The resolver has no copy that outlasts `halden resolver`, and all its questions need the guard.
- `setup` edits one line of the operator's configuration, except for Unbound. It takes the line back if the server's own check fails.
- Zone transfers stay, for secondaries, and so that an earlier file answers until `setup` is run again.

## Tests

`e2e/setup_linux_test.go` and `e2e/guarded_linux_test.go` run the real command on a machine of namespaces, with Debian's own configuration of each resolver and a mock root. A script stands in for systemd,
so the units' sandboxes are only analysed, and never run.
