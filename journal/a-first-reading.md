# A first reading

A reader who had not seen the code, a model, tried the map and followed the guides. Three faults would have stopped every resolver of release 0.8.0, and no test showed them.

## The map

With only [the map](../internal/README.md), the reader named a package for each of five tasks, and then looked. **Two of five were right.**

| task | named | it is in | |
| --- | --- | --- | --- |
| give up on a silent leader sooner | `authority/paxos` | `authority`, in `silence.go` | wrong: no row spoke of time-outs |
| refuse a new kind of malformed DS record | `authority/gate` | `dns/zone`, which the gate calls | wrong: the map did not name that package |
| add a metric for a witness's disk | `ops` | `ops/metrics` | right, as far as the map went |
| have the guard's setup support another resolver | `dns/guard` | `ops/setup` and `deploy/resolvers` | wrong |
| change how a witness fetches what it missed | `catchup` | `catchup` | right |

The map now names each of these places.

A second reader, also a model, then tried five other tasks: **three were right, and two only in part.** Right were how many waiting changes bring a 429 (`authority/inbox`), a new alarm for an owner (`dns/monitor`), and a new path at archives (`node/archive`).
For a witness that keeps more drafts it named `witness/acceptor`, which applies the limit, but the number is in `wire`. For which standby takes over first it named `authority/election`, which orders the turns, but the heir is chosen in `authority/followers`. The map now says both.

## The guides

Each machine was a scratch Debian 12 with systemd 252 as its first process, in namespaces of its own, with the package and its units. A mock root, a Knot signer and a child zone stood for the DNS. Pipes stood in for ssh.
The end-to-end tests play the same guides, but with a script in place of systemd. That script applies no sandbox and lends no dynamic user, and so it hid these:

- [F3960](bugs/F3960-the-resolvers-units-could-not-start.md): neither resolver unit could start.
- [F3961](bugs/F3961-the-guards-unit-could-not-start.md): the guard's unit could not start.
- [F3962](bugs/F3962-an-upgraded-resolver-lost-its-zone.md): a resolver that was upgraded from 0.7.1 lost its zone.

Their tests only read the units. **No test yet runs a unit under systemd,** so do that by hand before a release.

| guides | without asking? |
| --- | --- |
| README, installing, witness, authority, zones, monitoring, disks, and the private log's guide for the registry | Yes, though each but the README and the private log's had sentences that needed a second reading |
| resolver, light, guard, local signing, upgrades, and the private log's guide for readers | No: the three faults above. An unsigned trial zone also failed with no cause given |
| pilot | No. Its command to print the roster's id failed under the guide's alias, and it did not say which of two ids an archive needs |
| keys | No. It did not say who must own the TLS key |
| policies | No. It did not say how to add a flag to a unit, and what it said of a witness that joined later held only for a client with a folder |
| archive | No. "Run setup again" needs all the flags again |
| owners | No. It used `roster.txt` before it said where that comes from, and fetched roster 1 whatever id the reader had |

Once mended, these worked under systemd: all ten units, each of the four resolvers both whole and light, a rollover of the key-signing key, a reboot, the closing of a log, a theft, and the upgrade of a resolver and of a one-replica log from 0.7.1.
[Ten slips](bugs/F3963-slips-at-setup-were-not-named.md) were accepted or not named. Zones, edits and lists of names were read rightly with CRLF and a byte-order mark, and so were TSIG keys, settings, policies and proofs with CRLF. Such a roster is refused with the cause.

Read but not followed: the README's `go test`, the library's guide, local signing by hand, the nginx files, an HSM, thinning, a standby primary, the recoveries from lost machines and from evidence, and upgrades from before 0.7.1.

## The guides, a second time

Another reader, also a model that had not seen the code, followed the eleven guides that had been mended, by the same method. The log was a pilot with three replicas and three, then four, witnesses. **It got through seven without asking, and four not.** No unit was at fault.

| guides | without asking? |
| --- | --- |
| resolver, light, guard, upgrades from 0.7.1 and back, the private log's guide for readers, pilot, archive | Yes. Each had sentences that needed a second reading. Twice an error message gave the next step before the guide did: to name one of several installed resolvers, and to add a policy to the light unit too |
| local signing | No. By hand, its `dig` ran before Halden listened, and printed no key |
| keys | No. It did not say that a token's file needs mode 600 |
| policies | No. It did not say that a country without a witness makes a policy invalid |
| owners | No. `halden history` failed with a later roster, where the guide said only that it goes back no further |

Those four are mended, and a third reader has tried them.

Only read: in the resolver's guide, Knot Resolver and PowerDNS Recursor behind the guard, real forwarders, a change of the trust anchor, the date of closing, long outages and evidence; upgrades from before 0.7.1, and of several replicas;
a private log's alarms and change of key; an HSM, and moving a running log's key into an agent; a policy across a change of a witness's key; the archive's page in a browser; and all figures.

## A third reader

This reader was also a model that had not seen the code. With only the map, **it named the right package for three tasks of five.**

| task | named | it is in | |
| --- | --- | --- | --- |
| compress the changes for the witnesses with another algorithm | `packing` | `packing` | right, though `stream` chooses the compressor, and `fetch` has its own |
| another rate limit for a private log's oracle | `dns/oracle` | `dns/oracle` | right |
| one more kind of destination for a monitor's alerts | `ops/watch` | `ops/alert` | wrong: the map did not name that package |
| the length of a sit-out after a lost disk | `witness`, `seats` | `witness`, `seats` | right |
| deal a batch no faster than the witnesses can take it | `pacer` | `stream`, its second choice | wrong: only the pacer's row spoke of a limit on sending |

The map now names these places. The reader then followed the four guides, with `halden dev`, a small unsigned zone and a mock root, in a network namespace without systemd. It had by then seen the code of the five tasks, and read this page. **It got through two without asking, and two not.**

| guide | without asking? |
| --- | --- |
| local signing by hand, with Unbound, BIND and PowerDNS Recursor | Yes. It had to guess that the address after `--server` stood for one of the log's servers |
| keys: named tokens, administrators, and replacing and removing the main token | Yes |
| policies: the trial, writing one, and `litewitness` | No. The guide did not say where a verifier key comes from. The example's numbers must be lowered too, which only the error said |
| owners: the monitor by hand, alerts, lists, `check`, proofs and `history` | No. By hand, the monitor refused setup's `--roster-id`, and served no `/readyz` without `--http`. The guide also said that `history` fails for a date before the roster took office, but with the first roster it works |

Those sentences are mended, and nobody has tried them since. No program was at fault.
`halden setup monitor` ran only with `--root`, so its unit was not started. Only read: `--sign-locally`, TLS and the ssh-agent for a replica, a resolver under a policy, everything across a change of roster, the alerts other than `change` and `unexpected`, and all figures.

## Seen and left

- `halden export --at` works only with the log's first roster. With another, its error also suggests "a later time", which does not help.
- At a start, `halden resolver` can log an error that a DNS server "has not taken" the zone, and a warning that it cannot notify that server. Both pass within seconds.
- `halden setup resolver --undo --zone-name` returns before the other zones are ready again.
- `halden token add --only` takes a name outside the zone without a word.
