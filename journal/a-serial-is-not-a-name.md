# A serial is not a name

**The problem.** A review left a stock Unbound serving a record that was in no current snapshot, while `/readyz` was green. IXFR finds its base by the
serial alone. We knew that a serial could be used twice, and kept the highest one in memory. That missed two ways: three jumps of a third each bring a
serial round again, every one "newer" than the last; and a restart forgets a rollback.

| option | outcome |
| --- | --- |
| AXFR only | Right by construction, but every change would cost the whole zone. Not for a busy zone or a large one |
| Remember what each server was sent | All of them call from 127.0.0.1, and `dig` looks the same. A port for each would have changed everyone's configuration |
| Make a wrong base fail in the receiver | A difference cannot remove records that it does not know of, and a check record would not be cosigned |
| Answer probes with a made-up serial, to force a whole transfer | It would also mend a rollback, but serves an SOA record that nobody signed, and we could not tell when to stop |
| **Put every serial on disk before it is offered** | Chosen. IXFR starts only from a serial that has meant one snapshot, whoever asks |

A year of serials is too many to list, so the set is 16 ranges, and the narrowest gap is closed when a 17th is needed. It can only err towards a
whole transfer. One range would have done for safety, but after one wrap every transfer would be whole for ever. A new folder knows nothing, so it
sends whole zones until every server has taken one.

**Readiness** used to describe our own copy. It now describes the server's: the time at which what it last took was the newest. BIND is also asked
for its serial, since it can take a whole transfer and then refuse the zone. Unbound does not answer for its copy, so for it we only count transfers.

**A broken zone** is held back, by the same checks as at the authority's gate. We used to leave out a second SOA record and names outside the zone, and
pass on the rest; that is not "exactly some cosigned snapshot", so those are now held back too. The last good zone is written to disk at that moment.

## What the property test found

`TestTheLastHop` draws changes, wraps, rollbacks, broken zones, a lying cache, restarts and pauses, and after each step reads all that a real Unbound and
a real BIND hold. With the above in place it passed two seeds of 60 steps. Of six seeds of 150 steps, four failed, for two reasons that we had not thought of.

1. **BIND held a zone that was never cosigned** (three seeds). To a snapshot, `MX 1 m.` and `MX 1 M.` are two records, and to BIND one. Removing
   one of them by IXFR took away both. An RRset that differs is now removed and added whole.
2. **Unbound stayed behind for good** (one seed, by timing). By the logs, it was fetching one serial when it was told of the next, which was not newer than the one
   that it still held. It acknowledged, and did nothing. The six seeds passed on the run after the first fix, and only the earlier log showed that this was
   another fault. NOTIFY is now repeated until the zone has been taken.

After both, 60 seeds of 150 steps passed, with 6,915 snapshots. In 3,587 of the checks a server could not follow for its serial, and `/readyz` failed each time.
The test can fail: without the record of serials, four seeds of four found a zone that was never cosigned, each within 6 s.

`TestAYearOfGov` replays 365 days and 20,471 changed records, and compares all that Unbound holds with the text of the files each day: 49 s on a busy machine.

## An old answer that comes first

One cache could hold a starting resolver a day behind: it replayed true statements, and always answered before the next server was asked. The rule "the
first valid answer wins" was wrong, for heads and lookups too. A head over 10 s old, or a run of statements that ends early, is now only second best: all
other servers get a second to better it. A third way is to leave out the payloads and send each just in time, so a follower that is behind
asks all servers for those. Shortening the maximum age would only have traded this for outages.

## What a monitor watches

Watching `example.nl.` in the root zone reported nothing when `nl.` was taken over. A monitor now follows what a resolver would read: the delegations above
a name, the addresses of their servers, and the delegations above those. Of the apex it takes only a DNAME, or every re-signing would be an alarm. Over the
year of .gov, 179 names had 397 changed records of their own, and 328 more that they rest on. The old monitor would have missed those.
