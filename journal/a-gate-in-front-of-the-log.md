# A gate in front of the log

The first 3,000 lines of the root zone were published, and took `com.` from every resolver. So were a CNAME beside NS records, a
hand edit under a ZONEMD record, a zone of 259 MiB that no client would fetch, and a change of 16 KB that took every witness 3 to 4 s.
The authority had looked only at the change, never at the zone, "since other changes may yet come before this one".

## Where the verdict is made

| option | why not |
| --- | --- |
| at the replica that is asked, on its published zone | Two changes that are each fine pass at two replicas, and are wrong together. |
| when the entry is applied, on every replica | Right, but every replica would verify every signature on its one thread, and they would have to agree on policy and library for ever. |
| when the statement is made | The change has been acknowledged by then. |
| **on the leader, on the zone as its log will leave it** | Chosen. Raft commits an entry only with all before it, so the verdict holds under any later leader. |

Statements may take changes out of order, but keep each name's order. So a rule about one name holds in every statement. The bound on
size is about all names, and the gate counts as if only the changes that grow the zone came first.

**A refusal is an entry too.** Our first sketch answered the forwarding replica directly. But a client sends copies to several
replicas, and a late one could pass after the zone had changed, when the client had been told that nothing was done. In the log, it
needs no new message either. It is kept for a minute, since a hidden primary sends the same key until the zone changes.

**A lost change** can make a later one wrong, and a committed statement that no witness signs would stop the log for good. So the
leader looks at each statement before it proposes it, and drops such a change with an error in its log.

## What a witness pays

We meant to look up each touched name after applying a payload. But payloads are applied in pieces, ahead of time and on other
parents. Instead a snapshot counts its malformed names as it counts its bytes, and the rule reads one number. `Apply` still takes
anything, or a resolver could not follow a broken zone to its repair. In a profile of one second of the lab's 1,000 changes on the root
zone (5.9 ms), the counting is 3% of `Apply`.

## Work: remove the product, then bound the sum

Each edit copied its name's records, so the work was edits times size. A bound on that product would have had to be the same however a
payload is cut up, and kept by whoever fills a statement. It was less to make the work a sum: from the fifth edit on, a name of over
1 KiB is edited in an index. 4,000 edits of a name with 9,000 records now take 7.7 ms, and the most that a batch may have take 1.8 s,
where the largest change would have taken over 14 hours. What is left is bounded by bytes and by a count of edits.

## Numbers

| | |
| --- | --- |
| a small change, in a zone of 1,000 delegations | 41 µs |
| the same with 1,000,000 | 41 µs |
| verifying the root zone: ZONEMD, 2,793 signatures and the NSEC chain | 145 ms |
| the same, when its signatures have passed before | 37 ms |
| .gov over 365 days: delegations at first, at last, and removed | 12,975; 15,828; 255 |

With real processes (three replicas, two witnesses, a million delegations, and a busy machine), a batch of 23.8 MB was submitted
beside 100 small changes. Those were acknowledged after 2.4 ms in the median and 20 ms at worst, and no statement waited over 146 ms.

A signed zone costs the zone for each change. ZONEMD leaves no choice. Without it, the signatures and the chain could follow the change,
but the trie cannot list the names below a delegation, which need signatures once it goes. We left that.

## How many may go

A limit for each change lets a script remove a zone one name at a time. A count of removals in the last hour would refuse a zone that
only adds and removes the same names. So there are two rules: a tenth in one change, and a tenth below the moving average. The average
rides in the log's entries, so it outlasts a leader. Of 1,000 delegations, 100 can go at once and 56 an hour later.

Our first limit refused the real root zone in `halden dev`, for it removes all eight delegations of the example. To take the share of
the larger zone would also let any large wrong file replace the root, so that holds only for zones of under 100.

## Not caught

An unsigned zone that has lost its last twentieth passes. So does a wrong delegation that is well-formed and signed. Whether the
DNSKEY records match the parent's DS record or a trust anchor is not checked, only that a present key signs the next ones.
