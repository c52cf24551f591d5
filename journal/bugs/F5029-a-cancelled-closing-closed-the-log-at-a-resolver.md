# F5029: a cancelled closing closed the log at a resolver

**Found by** a model testing the roster and the keys, at 0.8.0.

**How it shows.** A closing is cancelled, and its date passes. A resolver then starts with an empty data folder. For a second or two it says `CLOSED`, and `halden-anchors` takes the zone out of the DNS server and the guard for good.
A resolver that was cut off from the cancellation until the date did the same, and so would one whose clock jumped past a pending date.

**Cause.** The resolver compared its own clock with the date in the newest roster that its client had. That is also each roster that the client passes on its way to the present one.

**Fix.** A log is closed only if the highest verified certificate is by the closing roster, is dated at or after the closing, and does not hand over to another roster. The machine's clock plays no part.

**Tests.** `TestOnlyAHeadFromAfterTheDateClosesALog` failed before. `TestALateCertificateOfTheCancellationClosesNoLog` holds the last of the three conditions.

**Cost.** A registry that stops its log before the date now causes an outage, as if it had not closed the log: no resolver can tell that from being cut off. A light resolver lets go up to a minute after the date, and one that polls at its next poll.

**Not tried.** Waiting until every server has been asked for a later handover for some time. Whoever can cut a resolver off could then still end its protection.

**Open, and not shown in CI.** An authority can hold an approved closing roster back until its date, so that resolvers get no warning.
