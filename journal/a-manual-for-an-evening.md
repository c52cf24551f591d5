# A manual for an evening

**The problem.** Apart from the specifications, `docs/` had grown to 40,000 words. Each fix had added a sentence to a guide, so an operator read how the fix worked before the next command.

**The rule.** A guide says what to type, what it does, and what can go wrong. Everything else goes to whoever owns it.

| words | went to |
| --: | --- |
| 5,900 | the lab's pages, now beside the lab: [`lab`](../lab/README.md), [`lab/sim`](../lab/sim/README.md), [`lab/hosts`](../lab/hosts/README.md), [`lab/strategy`](../lab/strategy/README.md) |
| 2,700 | what a message costs, and how one may change: [`wire`](../internal/protocol/wire/README.md) |
| 800 | the map of the code: [`internal`](../internal/README.md) |
| 400 | [limits that no rule can end](limits-that-no-rule-can-end.md) |
| 1,400 | the details below |
| about 8,500 | nowhere: they repeated the specification, `--help` or another page, or were said more briefly |

One long guide for the registry, with the gate and the tokens in it, was weighed and dropped: it would have had 4,000 words, of which a registry with a signer needs half.
[The list of promises](../checker/promises/README.md) keeps every promise that the longer guides made.

## Details that left the guides

They were true when the guides were cut, and an operator does not act on them.

**Replicas.** A replica runs on one processor while it has little to do. It makes a transport key, `transport.key`, for which the authority's key vouches at each start and once a day. A peer that has seen a later key vouched for refuses the earlier one.
A removed and stopped replica is no longer heard after 10 s. A replica without a leader hears only those that sign a challenge with the authority's key, and so hears a removed one that still has that key.
In an outage the replicas give their head unless witnesses may hold a later certificate: one was on its way, the leader has changed, or a listed replica is out of touch.
A replica that cannot read its main token, or finds it open to other users, says 503. It starts without one, and logs an error. `token revoke` renames the token's file to `.old` if no replica answers.
A further replica listens on all of its addresses where the original names one under `[https]` or `[primary]`. For a removal, a replica that is out of touch counts as having all history if it is to leave, and as still fetching if it stays.

**Changes.** An idempotency key is remembered for ten minutes and 600 statements, and beyond that until 65,536 later changes are published. A replica that starts reads back the last hour's keys, whatever its own limits.
Only the keys of `submit --zone` are shared among tokens without `--only`. A whole zone's turn lasts 10 s, and 1 s for each MB, if its sender does not come back; a token with `--only` gets no turn.
A new leader judges the waiting changes again. It drops a batch that no replica in touch has after 30 s, or 3 s if all are in touch.
To clear a name or a type without records counts as an unmatched removal only if the change does nothing else to that name, and is no repeat of one that succeeded.

| changes that are in no statement yet | may take |
| --- | --- |
| all | 1.1 MB, or 16,384 |
| of 129 bytes to 16 KiB, while the witnesses are not keeping up | what four statements carry, and at least 192 KB |
| of up to 128 bytes | twice the limits |
| of a token that has less than its share waiting | three times the limits |

**The gate.** The chain that it checks is the one that the first NSEC3PARAM record names, or else that of NSEC records. A revoked key's signature counts for nothing, nor does RSA with MD5. If no key with the SEP flag signs the DNSKEY records, any key may sign the next.
Expired signatures are refused only in a zone whose SOA record has a current one. The root is exempt from the rule about its own name servers' addresses. Under ZONEMD, the only spare records that it refuses are a signed NSEC record below a delegation, and part of an NSEC chain beside NSEC3.
Each replica notes the ages of keys and the lost DS records in its data folder; a forced change clears both, and an empty disk has neither. A replica that starts checks the whole zone, and if it leads, changes to a signed zone wait for that.
A small change to an unsigned zone takes 41 µs, or 120 on the disk. A new signed delegation takes 1 ms, an ECDSA signature 130 µs, and ZONEMD 31 ms for the root. A new salt, or a key that comes or goes, reads every name.
A replica transfers the whole zone after a refusal, and if an IXFR does not fit. If the leader has not published a version after 3 s, another replica does.

**Rosters.** The threshold's share is 70% if that gives the present threshold, or else the roundest that does: 7 of 9 becomes 7 of 10, and 8 of 9 becomes 8 of 10. If the share would not survive the way back, `roster next` asks for `--threshold`.
Approvals share a write, so among 2,000 each takes about 5 s. A proposed roster's file is on 48 of a secret panel of 96. A witness is ready for a handover if it is signing, or has said hello in the last 6 s with a clock within 4 s.
Witnesses with `[keep]`, or of version 6, count neither as having the history nor as fetching it, and one that has not been heard counts as fetching. So if at most a quarter keep everything, one witness can hold a handover up. `abandon-history` lapses with the proposal.
A version is taken up after its conditions have held for 5 s, by the hellos of the last 50 s. The 50 witnesses are half of what is spare with a quarter gone.

**Witnesses.** A witness with one kind of address cannot relay for the other kind, and reaches it by way of a replica. One behind a NAT cannot be fetched from by a witness that it has not called.
A witness notices files that were copied back by the file `record-mark`, so a backup without that passes for a snapshot. A folder sits out if it is given a record no newer than the one that left it.
799 liars fill about 2 start-up samples in 1,000 if no honest peer is heard. The authority can keep a sample from finishing, but cannot choose it. `missing_addresses` in `/status` is what the roll call waits for.
A roll call draws 31 addresses if the replica has located all the witnesses, about 160 at 1,500, and all at 1,400. With only 1,399 to be had, it is fooled less than once in 32,768. Two groups of over 110 signers are kept apart once in a million.
A certificate's 80 holders are all liars less than once in a million; in a roster of up to 316 it takes over a quarter of all. If they and the leader die at once, the same statement gets another certificate.
Witnesses who are kept from a handover's certificate go on signing it, but nothing below it, and a client dates a handover by the statement before.

**Disks.** A node deletes an eighth of a limit at a time, and at most 64 MB. On a full disk it punches holes around what must stay, which takes Linux. A new witness with limits fetches the last 600 statements, and a new replica the last hour.
A node that was away needs a proof that the log extends what it had, from a replica's hashes or a witness that kept the statements. A proposed witness can ask only the replicas. The root's daily re-signing adds 0.3 GB a year.
The doctor notes a disk that is full within 60 days, and fails under 7. The alerts fire under 30 days and under 2. The 320 KiB for evidence are the file `reserve`.

**Resolvers.** `/readyz` fails 5 s after the DNS server's last good answer, and the NOTIFY is repeated every 30 s. Both servers are asked for the zone's keys, BIND for its serial, and Unbound for a name that does not exist and for one that must fail.
The data folder is written when the zone changes, once an hour and at a stop, so a power cut may lose the place in the log, but never brings back an earlier zone. With its mirror, a restart costs the DNS server no whole transfer.
A resolver with an empty folder also refuses a zone that never had NS records, or whose key-signing keys do not sign. Beyond `--every 1m`, each poll needs a new connection. A light resolver writes one small file for each new statement that it sees.

**From a later cut.** If other changes overtake a whole zone twice, it gets a turn. A small change that may pass a batch still waits for a whole zone, and for changes at the same names.
If the primary uses a serial that Halden advanced for an edit, an unsigned version is published under the next free serial. A log whose first zone takes over 256 MiB states a limit of 512 MiB even without the setting.
A change that was over the limit is refused for another minute after the limit is raised. A signer has spare records while it changes chains, and Knot 3.2 leaves one below a name that is delegated again.
Rosters, certificates and evidence may not have CRLF or a byte-order mark. `GOMEMLIMIT` takes a zone's temporary files for memory.
A node repeats its writes after a failed sync. Each page of a large zone is checked when it is read, and witnesses and replicas read all pages every three days. A node that finds one damaged exits, and fetches the zone at its next start.
L18 takes every witness that kept the first full certificate to lie, to have lost it, to have left the roster, or to be silent while 1,400 others answer. In a roster of up to 100, the silent do not count towards its quarter.
