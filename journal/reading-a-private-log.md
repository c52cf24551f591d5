# Reading a private log

**The problem.** A [private log](writing-a-private-log.md) holds encrypted entries at labels, and no DNSSEC signatures. Resolvers and owners had one kind of source, a snapshot or a proof of names in the clear.
They need the same answers from entries, and a validator needs something to validate.

## One zone, which says what it lacks

| option | outcome |
| --- | --- |
| A second resolver and monitor, as the prototype had | A second copy of the answer algorithm, the dependencies and the alerts. Not built |
| A source that fetches passes as it reads | A question's handler must not wait, and a light reader would mix two statements in one answer. Not built |
| **A zone that never waits, and notes the passes and entries that it lacks** | Chosen. The caller fetches those, and reads again from the start |

The answer algorithm gained a source of 40 lines. The monitor follows the entries as it would any zone, and runs its dependencies on the opened ones. `check` and `verify` read through one interface.
On eight drawn zones, whole and light resolvers gave the same reply to all 12,640 questions. Of those, 12,480 were Knot's, and the other 160 were NSD's where the two servers differ.

Three faults were found on the way:

- The walk read a wildcard only if its parent listed it, but took a question for `*` itself as any other. A planted entry would then have answered for resolvers, and not for owners. Now no reader reads it.
- A server left further names out of a proof past 32 KiB of records. A light resolver could then never get a large entry together with the apex's. For a private log the limit is 192 KiB.
- A proof without its passes would have shown any name absent, since the log holds no name in the clear. `verify` refuses that.

## Whose signatures

Two ways were built. **Local signing** uses the resolver's own key. **Passing on** runs behind the guard: Halden asks one of the zone's ordinary servers too, and adds its signatures and NSEC records if the rest equals the log.

The zone had 20,000 delegations, signed with opt-out. All ran over loopback, on a machine with four times as much work as cores, so compare the CPU times. The ranges are of three runs.

| | local signing | passing on |
| --- | --- | --- |
| a validator downstream, `delv` | **fails** | validates, behind all four resolvers |
| CPU for a name whose pass is known | 105 to 118 µs | 208 to 234 µs, and a round trip to the registry, which sees the name |
| CPU for a new name | 2.3 to 2.4 ms | 2.4 to 2.5 ms |
| a takedown that the ordinary server does not have yet | NXDOMAIN | SERVFAIL |
| the registry's key denies a logged name | never, in Unbound | **Unbound and BIND say NXDOMAIN with AD, 10 times of 10** |
| the registry's key denies a logged DS record | never, in Unbound | **Unbound says so with AD, 10 times of 10.** It took no forged answer for the child in these runs |

For the last two rows, the registry answers a question about an absent name with an NSEC record that also covers the victim. The record gets a TTL of 0, which was enough for Knot Resolver and PowerDNS. Unbound and BIND use it until the second ends, and the registry can ask again each second.
A public log cosigns those records. A private one cannot, and no reader can list the names that a span covers. So the registry could take a name down for one resolver, and the log would show nothing.

**Local signing is the only way.** Passing on is in [a patch](passing-on-the-registrys-signatures.patch), with both experiments. It asks one fixed server, and its `setup` does not hold the first keys against the log's.
An ISP whose clients validate needs a second, ordinary resolver for them. To pass on only the signatures of DS records would not help: an unsigned delegation needs a denial too.

## Passes

A pass costs a resolver about 2.2 ms of CPU, nearly all of it the check. So passes are kept, also on disk, and questions that lack one wait in a queue of their own.
A new pass waits in a small pool until it has led to an entry, so absent names displace none that matter. To keep the apex's opened entry took a sixth off the CPU of a flood: 8.3 s became 6.7 to 7.1.

These are three runs of 6 s each, with 20,000 junk names a second and an oracle that gives 20 passes a second:

| | whole | light |
| --- | --: | --: |
| known names answered | 94% to 97% | 94% to 95% |
| known names that got SERVFAIL | none | none |
| new names answered | 2% to 5% | 0% to 4% |
| CPU for a junk name, with the rest | 56 to 59 µs | 45 to 48 µs |
| memory | 49 MiB | 134 MiB |

The known names that were not answered timed out. [A later test](testing-the-private-log.md#the-flood) found the cause, and fixed it.

**New names starve in a flood unless the resolver names its clients.** Halden sees only the DNS server, so a ration by client needs the Client Subnet option. With it, one client of a real Unbound got its 30 passes, and its neighbour was served.
`setup` does not turn that on. Unbound passes on a client's own option, so without a load balancer that overwrites it, a client could use up the ration of a chosen victim. BIND sends none.

## Keys

A reader could prove a key's age by fetching the statement that announced it. That needs no memory. But rosters change weekly, and a reader cannot date a statement from before the roster that it pins. Servers may also have deleted it.
So readers remember the key, a resolver looks at the apex at least twice a minute, and `--pass-key` pins the first. The monitor reads under any key, and raises an alarm for each.

## A takedown

`halden dev --private` had 6,000 delegations and four witnesses. From the moment at which the blinder's zone file was replaced, NXDOMAIN took 0.43 to 1.50 s at a whole copy, and 0.51 to 1.99 s at a light resolver, in twelve runs.
