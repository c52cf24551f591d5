# Believing an IXFR

This is now the way of `believe_ixfr`, which is off: [F1273](bugs/F1273-a-false-ixfr-is-cosigned.md) says why.

**The problem.** Since [F44](bugs/F44-the-primarys-serials.md) an IXFR counted only if a ZONEMD record vouched for its result. So every update cost each replica the whole zone, as a transfer or as a digest.

| option | outcome |
| --- | --- |
| Believe it, as any secondary does | A false one stands for ever, and is cosigned in every later version |
| Only the leader has a copy | Not built. A fail-over would take a whole transfer, and a leader with a wrong key, or without the NOTIFY, would hold the zone up |
| A new leader starts from the published zone | Not built. A zone that was sent by hand has a serial of the primary's and other records, so we would make false IXFRs ourselves |
| **Every replica keeps a copy by IXFR, the leader publishes, and each compares the whole zone in the background** | Chosen. A copy shares the memory of the published zone. The primary sends each change three times, and a replica that starts takes the whole zone once |

Another replica publishes a version that the leader has not within 3 s, and the next ones at once, until somebody else is first, or for a minute.
Without that minute all three went on publishing each version of a busy Knot, 81 to 83 each: their changes were the same, so each took itself for the first.

That wait had a cost which we had not foreseen. Knot's journal has 20 versions by default, and at 7 updates a second the replicas that waited fell out of it: 34 whole transfers in 135 s, where 6 were comparisons.
So a replica now goes on transferring while its version waits, and the same run took only those 6.

One new name takes 0.84 to 0.87 ms in an unsigned zone of 1,000 names, and 1.07 to 1.11 ms in one of a million: from the request over loopback through the gate, on a busy machine (`go test ./internal/dns/primary -run - -bench OneUpdate`).

**Steps must fit exactly.** A step may not remove what is missing, add what is there, or give an RRset a second TTL. We used to count the records, in which the first two cancel. After a misfit, a refusal or `halden serial`, the next transfer is whole.
We expected that a Knot which signs without `zonefile-load: difference` would get past this, since the gate sees nothing wrong in an old NS record. It did not: its steps add NSEC records that the copy has. What does get past is a serial that is used twice, as after a restart with an edited file.

**The comparison** runs at most once a minute, and then rests fifty times as long as it took. Versions go on meanwhile, so the whole zone is out of date when it has arrived. It is brought up to the copy's serial by an IXFR that stops there, and then takes the copy's place.
If the two differ, that is an alarm. If a replica has published the false zone from an IXFR, and that still stands, the true one replaces it: under the next free serial, or if it is signed under the same, which DNS servers take only with the next version. Over a change by hand, the mend waits for the next version.
At first we mended every difference. But then a primary that went back to a bad version, under the serial of its repair, had that published again (`TestAComparisonBringsBackNoOldVersion`).
What tells the two apart was at first only in the publisher's memory ([F1272](bugs/F1272-a-false-ixfr-outlasted-its-publisher.md)).

**We read transfers ourselves** ([F1060](bugs/F1060-valid-transfers-were-refused.md)). The library still signs the requests, and the tests' answers.
OpenDNSSEC says that nothing is new with two SOA records. Our first reader took that for a fault, and so fetched the whole zone every 30 s.

**A standby primary.** To move to it on any failure is the obvious rule, and is wrong: a standby that answers and is stale would then freeze the zone, with all green. To follow both at once would swap every signature whenever the other signer is a moment sooner.
So a replica moves when the other server has had a higher serial than any before for 5 s, and never for another reason.
