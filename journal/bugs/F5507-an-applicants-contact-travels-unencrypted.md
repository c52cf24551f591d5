# F5507: an applicant's contact travels unencrypted

**Found by** a model reading the guides against the promises, in 0.8.0.

**How it shows.** With the commands of [the pilot's guide](../../docs/pilot.md#2-each-operator-joins), whoever is on the path can read an operator's contact.

**Cause.** The application goes over HTTP, and a pilot's replica serves without TLS.

**Open, and not shown in CI.** No fix has been tried, and there is no test. An applicant knows only the authority's key, which may be in an ssh-agent that cannot decrypt. So it would take a new key that the replicas publish and share, or TLS, which the registry can [turn on today](../../docs/keys.md#serve-with-tls).
