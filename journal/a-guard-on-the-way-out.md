# A guard on the resolver's way out

**The problem.** Halden gave a resolver the cosigned delegation, and trusted it to go on from there. But Unbound, BIND and PowerDNS Recursor accept a record that any ancestor's key has signed.
With mock servers, the registry's key answered for a signed child with AD set, and the log showed nothing ([F3001](bugs/F3001-a-key-from-above-answered-for-a-child.md)). Six more bugs came of making a resolver hold a copy or a stub.
No setting of those resolvers closes that, so something must read what they hear. [The reference](../docs/guard.md) says what the guard does, and [another entry](setting-the-guard-up.md) how it is set up.

## How packets reach it

| option | why not, or why |
| --- | --- |
| Trust anchors for each child, or a proxy in front | Neither protects an unsigned child from the registry's servers. Not built |
| A local route and a transparent socket, as in the first sketch | It takes port 53 from a resolver that listens on every address. The sketch halved the uncached rate |
| NAT to another port | It turns on connection tracking for the whole machine. Not built |
| **A TUN device, by a routing rule for one user** | No port is taken, and the guard needs no privilege |

TCP needs an end. A listener behind the device would look like an incoming connection to the machine's firewall, and a TCP stack is a large dependency. So the guard *connects* when it sees a SYN, and mirrors the packets.
That is a simultaneous open, in 25 lines, and passes a firewall that lets in only replies.

Routing rules alone fail open when they are flushed, and so does an nftables table alone. There are both, and the guard exits when either is gone, so that its unit's first step repairs them as root.

## A forgotten server

The sketch gave the cosigned referral for any address that it did not know. After its restart, a warm Unbound then gave an empty NOERROR. The plan was to flush the resolver at each start.
But the same happens whenever a delegation changes or a cache evicts, and an ISP cannot flush. So the guard gives the referral only for a known parent, and for any other address asks a right server itself.
All four resolvers take that, a takedown holds within a second for every uncached name, and only a lost lock needs a flush.

## Readiness

A new name proves nothing, since a resolver denies it from a cached NSEC record. Turning that off takes a different setting in each. The guard instead cuts the TTL of the one record that covers its canaries to 5 s.
At first any question for the zone was a proof. But a resolver with its own copy still asks about the apex, so those no longer count.

## Wrong guesses

A model that had not written the guard attacked it with the root's key and the registry's, and got false answers with AD through the first version. Each has a case in `guard_test.go`, or in `TestTheLocks`.

| the guess | what got through | the rule now |
| --- | --- | --- |
| A reply can be judged alone | PowerDNS and Knot Resolver join NSEC3 records from two replies (F3340) | The root may sign no NSEC3 record. Another ancestor's get a TTL of 0, unless they have opt-out |
| An NSEC3 record's owner shows its zone, and its hash can be compared | PowerDNS took one at any owner, and one for the hash of a name deep in the zone (F3341, F3345) | The same, and the owner must be one label below the signer |
| A denial affects only the names that it spans | PowerDNS denies a whole top-level domain once the root denies any name in it (F3342) | That denial is refused |
| A zone that falls back harms only itself | Its replies spoke for a guarded zone above it (F3344) | It is screened as that zone's child |
| A child can sign only its own names | Knot Resolver answered for siblings from a wildcard above the signer (F3346) | That signature is refused |
| A resolver reads a reply's whole code | Three read only the header, so an extended code hid an NXDOMAIN (F3351) | A failure keeps no records, and an unknown extended code becomes SERVFAIL |
| A short TTL ends what came in unguarded | A false DS record vouched for answers that lasted a day (F3349) | Replies expire with the last unguarded one |
| Either lock alone is enough | A VPN's earlier routing rule and a firewall's reload let a false answer into the cache (F3347) | The loss of either flushes the resolver |
| An ancestor may deny a zone that it does not list | Three resolvers then denied the zone's names, in spite of its anchor | No ancestor may. Absent neighbours get SERVFAIL |

No guard can see which name a hash stands for. So a zone below an unguarded ancestor other than the root still depends on the resolver's not keeping that ancestor's NSEC3 records.
Knot Resolver 5.6 follows an unsigned alias in a signed zone, and gave up on a lame server 6 times in 30 without the guard and 4 in 30 with it. The guard changes neither.

## What it costs

`BenchmarkUncachedRate` has dnsperf ask one thread of each resolver for 50,000 new names, under 100,000 delegations by Zipf's law or outside the zone. NSD answers over a veth pair. No question failed.

| | answers a second without the guard | with it, in the zone, each run | outside the zone | the guard's CPU for a name, µs |
| --- | --: | --: | --: | --: |
| Unbound | 8,600 to 14,600 | 94%, 84%, 75% | 86%, 72%, 77% | 110 to 137 |
| BIND | 1,900 to 5,700 | 59%, 91%, 96% | 75%, 72%, 80% | 147 to 326 |
| Knot Resolver | 3,300 to 9,600 | 83%, 79%, 96% | 74%, 68% | 129 to 232 |
| PowerDNS | 2,900 to 4,400 | 65% | 69% | 168 to 216 |

The aim was 85%, and these runs do not show that it is met. Other work kept the load of the 32 cores at 100 to 350, except in Unbound's first pair of runs, where it was about 15. A name takes about two questions.

On a quiet machine, at 222475dc, 15 of 16 pairs met the aim. A third round was cut off at 110 s, while the host took the processors away, and gave no figures.

| | answers a second without the guard | with it, in the zone | outside the zone | the guard's CPU for a name, µs |
| --- | --: | --: | --: | --: |
| Unbound | 8,700 to 12,300 | 101%, 90% | 105%, 90% | 137 to 185 |
| BIND | 2,500 to 6,400 | 97%, 100% | 97%, 88% | 183 to 314 |
| Knot Resolver | 5,500 to 12,500 | **78%**, 112% | 105%, 120% | 166 to 221 |
| PowerDNS | 3,500 to 6,400 | 91%, 101% | 113%, 124% | 175 to 263 |

The guard had cores of its own there, and takes from 0.6 to 2.4 times the resolver's CPU.

The guard's CPU for a name fell from about 210 µs to 125 µs with two settings. A garbage target of 800% gave 170 by itself, and with two threads 125, or with one 106. It has four threads at most, and 400%.
In a profile before that, 37% was system calls, mostly for the new socket that each question needs against spoofing, and 24% was waking threads. Reading and writing messages was 10%.
