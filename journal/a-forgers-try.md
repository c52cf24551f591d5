# A forger's try

**The problem.** The guard's stories were written by its author, and so held only the lies that its rules expect. A model that had written none of it read the code for gaps, and then played each guess.

**How.** Debian's Unbound 1.17, BIND 9.18, Knot Resolver 5.6 and PowerDNS Recursor 4.8 were each set up by the real `halden setup resolver`, in network namespaces with a mock root, registry and children.
Each lie was also told before `setup`, to show whom it fools without Halden. A script stood in for systemd, so the units' order at a boot and their sandboxes were not tried.

## What held

With one zone, a running guard and a fresh log, the registry's key gave no false answer.

| tried | behind the guard |
| --- | --- |
| The registry's key answers, denies, or makes an opt-out cut, on the path to a signed child | SERVFAIL |
| The same answer over TCP or IPv6, in fragments, with an extended code, without AA, with a compressed or upper-case signer, for a name full of escapes, or with its signature in another section | SERVFAIL. Each fools at least one bare resolver |
| No question, two questions, a record count that is too low, a decoy signature | SERVFAIL, but no bare resolver is fooled either |
| An ancestor's NSEC record, wildcard or DNAME record over the zone, and an alias into the zone with a denial | The true answer |
| A sibling's or an outsider's NSEC record that spans beyond its own zone | The true answer, as without the guard |
| The guard is restarted, killed or paused, the log is stopped, or the rules, routes, device or nftables table go, one at a time | No false answer, in 13 to 64 questions for each fault and resolver |
| A light resolver under 2,000 junk names a second, while a name changes 12 times | Each change showed within 0.3 s, and none of 300 later answers went back |
| The program and files of cb358474, then this release, `setup`, `--observe`, `--undo` and `setup` again | As the guide says, with Unbound and BIND. Knot Resolver and PowerDNS were played from `setup` on |

## What did not

Most of these need only a client that can be made to ask for a bait.

| | the key | what a client got | now |
| --- | --- | --- | --- |
| F3340 | the root's, for `co.tld.` | A false record with AD from PowerDNS and Knot Resolver, which joined the NSEC3 records of two replies | The root may sign no NSEC3 record |
| F3341 | an ancestor's | The same from PowerDNS, and NXDOMAIN from Knot Resolver, by an NSEC3 record at a malformed owner | Refused |
| F3342, F3351 | the root's, for `co.tld.` | NXDOMAIN with AD from PowerDNS, once the root had denied any name in `tld.`. An extended code got round the first fix | Refused |
| F3343 | the root's | NXDOMAIN with AD for a locally signed zone, from an NSEC record in Unbound's cache | `aggressive-nsec: no` |
| F3344 | the registry's | A false record or NXDOMAIN, with AD, from all four, once a zone within the guarded one had fallen back | The inner zone's replies are screened |
| F3345 | an ancestor's | NODATA with AD from PowerDNS and Knot Resolver, by a well-formed NSEC3 record for a name deep in the zone | A TTL of 0, and PowerDNS's cache of such records is off. Knot Resolver [needed a rule of its own](bugs/F3352-knot-resolver-keeps-a-parents-hash-for-a-second.md) |
| F3346 | a sibling's | SERVFAIL from Unbound for absent names, from a wildcard above its signer. A bare Knot Resolver gave a false record | Refused |
| F3347 | the registry's | With a VPN's routing rule, a firewall's reload let false records into the cache, and they stayed | They still come in until the guard restarts, which now flushes them |
| F3348 | the registry's | False records after a boot at which the guard installs no rules. `/readyz` fails | In the threat model |
| F3349 | the registry's | A false record with a day's TTL, fetched in the minute after `--on-stale dnssec` had ended | It expires with that minute |
| F3350 | the root's | PowerDNS's `zoneToCache` took an unwitnessed root over HTTP, and `/readyz` succeeded | `setup` refuses it. One that is added later is in the threat model (L15) |

Six of them have one root. The guard judges a reply alone, and a resolver later answers other questions from the denials in it.

## Choices

- **PowerDNS keeps its cache of denials for a top-level zone or the root.** The guard can check all that the root may sign there. For a deeper zone it cannot read the parent's hashes, and PowerDNS raises a TTL of 0 to a second.
- **The resolver's unit does not require the guard's** (F3348). That would restart the resolver, and empty its cache, at every restart of the guard. A check before the resolver's start would not, but could not be tried without systemd.

## Wrong guesses

- We expected a gap between the guard's parser and a resolver's. The guard writes each reply anew, and only the extended code was read differently.
- We first thought that Knot Resolver ignored the forged NSEC3 records. It only does not cache one whose span is as narrow as ours were. A control that fools nobody shows nothing about the guard.
- NSEC3 records with 2,000 iterations, or at a deep owner, made no resolver call the zone unsigned.
