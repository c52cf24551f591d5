# Asking the servers

A DNS server refuses a whole zone for one record, and the gate knew only what the DNS library could unpack ([F1020](bugs/F1020-the-gate-passed-what-servers-refuse.md)).

| option | verdict |
| --- | --- |
| Run `named-checkzone` in the gate | It reads the whole zone, needs a process, and refuses what a secondary loads |
| Tighten `snapshot.Record.Check` | Witnesses run that, and old logs must replay |
| **Rules of the gate's own, held against real servers** | Chosen |

## What they refuse

BIND 9.18.49, Knot 3.2.6, NSD 4.6.1 and Unbound 1.17.1 were each made the secondary of 277 small zones with records in odd places, and of a zone of drawn data for each type.

| server | refuses the transfer for |
| --- | --- |
| BIND | malformed data; a signature that covers type 0; NS at a wildcard, even below a cut; NSEC3 at a label that is not base32; an unknown hash in NSEC3PARAM; over 100 records or types at a name |
| Knot | any name below a DNAME, even an NSEC3 record's; DNAME beside NS; CNAME beside KEY; two NSEC3PARAM records, or an unknown hash |
| NSD, Unbound | none of them |

We had guessed that DS at the apex, an apex NS record that names an alias, and underscores in host names would be refused. All four servers load them.
The limit of 100 is not a rule: a registrant could reach it, and our file for BIND lifts it.

Of 397,392 drawn records `named-checkzone` refused 178,584, and the gate refuses each of those. It also refuses a few that BIND 9.18 takes: private algorithms that do not name themselves, which later
versions of BIND refuse, and oddities in regular expressions and URI templates. To draw others: `go test ./e2e -run TheGateTakes -records 3000 -record-seed 5`.

**The DNAME rule is the one that can read the whole zone.** The trie is in order of hashes, so nothing finds the names below a new DNAME record but a look at all names. That takes 115 ms for a million, in the background,
and only when a name gains a DNAME record. An index would cost every unsigned zone memory for it.

**A hidden primary is spared Knot's rules.** BIND serves a DNAME record above a registrant's glue, and both resolvers that we support load it. To refuse it would stop the zone for them too.

**What failed.** The check of TTLs first went into `zone.CheckForm`. The resolver runs that too, and would have held back every zone that already has such an RRset. A test of its restart showed it.

## Mistakes that every server loads

A hidden primary cannot force, so no registrant may be able to trip these rules ([F1021](bugs/F1021-the-gate-passed-known-outages.md)).

- **Lost final dots.** To count delegations whose servers do not exist fails twice: a hoster that renames one host trips it, and `com.tld.` may well be registered. So the gate counts names whose record comes back with the zone's name appended.
- **DS records.** "All of them" is one registrant's in a young zone. So, often, is a tenth of them, which we tried first. The limit is half of them, or what the rule for removals allows if that is less, and five may always go. Gains are set against losses, or one name could fill the count by going back and forth.
- **Expiry.** Only signatures that a change brings count, and only on records for which the zone answers. A zone whose SOA record has no current signature may be followed by anything, so old root zones still replay.
- **Rollovers.** A rule on the DNSKEY records alone cannot tell pre-publication from a swap. So each changed RRset needs a signature by a key in both versions, before and after.

We let Knot and BIND roll zone-signing, key-signing and combined keys and the algorithm for 130 s, with TTLs of 2 s, and gave the gate every version that a poll saw. It took all 80 of Knot's, and 340 of BIND's 346.
The other six were from BIND's first signing, and half signed. OpenDNSSEC's signer was led through both rollovers by a script, without its enforcer. The first script dropped the old key while 119 RRsets had
no other signature, and the gate refused that. With a longer wait every version passed.
