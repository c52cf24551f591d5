# F5507: an applicant's contact travels unencrypted

**Found by** a model reading the guides against the promises, in 0.8.0.

**How it shows.** With the commands of [the pilot's guide](../../docs/pilot.md#2-each-operator-joins), whoever is on the path can read an operator's contact.

**Cause.** The application goes over HTTP, and a pilot's replica serves without TLS.

**Open, and not shown in CI.** No fix has been tried, and there is no test.
