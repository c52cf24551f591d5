# Who raises the serial

*The rule below for when IXFR is safe was not enough, and [has been replaced](a-serial-is-not-a-name.md).*

Unbound and BIND transfer a zone only when its SOA serial has grown. A change to one delegation does not touch the SOA, so
they would never see it. We considered four places to fix that.

| where | why not |
| --- | --- |
| `halden resolver` makes up a serial | It would serve a record that nobody cosigned, and break ZONEMD and the SOA's signature. |
| every statement with changes raises it | A rule of DNS in the heart of the log, and the same breakage for a signed zone. |
| the sender replaces the SOA | Two senders read the same serial and write the same next one. The second change is then never transferred. |
| **an edit that adds one** | Chosen. It is in the log like any other, and cannot race. `halden submit` adds it, except in a signed zone. |

An authority can still change the zone and keep the serial. The resolver then raises an alarm. It must also not answer IXFR
from that serial: the receiver may hold either zone, and the difference from the wrong one would leave it with a mixture
that was never cosigned. The same goes for the first serial after a start, so the first transfer is always a whole one.

From the acknowledgement of `halden submit` to Unbound's answer, through nginx, on loopback with four witnesses and a busy
machine: three runs of three changes had medians of 0.57 to 0.68 s, and the worst was 1.09 s. That is the wait for the tick
and for [nginx](forty-million-resolvers.md); a real network adds its round. For more samples:
`go test ./e2e -v -run ChangesReach -changes 40 -within 2s`.

**What failed.** When `halden resolver` stops serving an old zone, the resolver behind it goes on for the SOA's expire
time, seven days. We sent the remaining time in the EXPIRE option of RFC 7314. With a maximum age of 8 s, BIND 9.18 still
answered 30 s past it, so we took the code out, and the guide says what really happens.

**No fall-back** is easy to test falsely, since on a machine without a network everything fails anyway. The test for Unbound
runs a stand-in for the root servers, and shows that it does get asked once fall-back is turned on. BIND's root servers are
built in, so it was tried once by hand, in a network namespace that held their addresses: no question arrived before the
first transfer, while serving, or after expiry.

## Whole zones, from several senders

A whole zone goes in as its difference from the published one. If two differences from the same snapshot were both applied,
the result would be neither zone, under the serial of one. Letting only the leader follow the primary does not prevent that:
a paused leader can wake up and forward an old difference. So the idempotency key of a zone is the root of the snapshot that
it starts from. The authority already takes a key only once, which makes this a compare-and-swap with no new mechanism, and
every replica can follow the primary without knowing who leads.
