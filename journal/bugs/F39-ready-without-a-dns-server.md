# F39: the resolver's /readyz was green while the DNS server was dead, or had no zone

**How it showed.** With Unbound or BIND killed, `/readyz` stayed green until the zone next changed. So it did while a restarted BIND refused
the zone and answered SERVFAIL.

**Cause.** A server was no longer asked once it had the zone, and no answer, or one without a serial, counted as a good one.

**Fix.** Each server is asked every second, and `/readyz` needs a good answer of the last 5 s. BIND must answer with its serial. Unbound
must resolve a new name, which it can do only from its copy. A token for some names was already kept from adding NS at a wildcard; with any
other token such a zone now turns `/readyz` red.

**Cost.** Two queries a second on loopback, and an entry a second in Unbound's cache. A DNS server that refuses recursion from loopback, and
does not answer for the zone, is never ready.

**Tests.** `TestBugReadyWhileTheDNSServerIsDead` and `TestBugReadyWhileBINDHasNoZone`, which first showed it with the real servers, failed
before and pass now. `TestNotReadyWhileUnboundRefusesTheZone` is new.

**Attack.** A second reader had a validating Unbound 1.17 cache the NSEC record that covers the question, and then drop its copy of a signed root zone. It did not answer from that record,
and `/readyz` failed after 5 s.
