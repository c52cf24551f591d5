# F5463: a signature expired unreported

**Found by** a model fixing [F5065](F5065-a-false-signature-raised-no-alert.md).

**How it showed.** A registry stops renewing the signature of one domain's DS records, or gives it one that lasts a minute. Validators then refuse the domain, and no monitor raised an alert.

**Cause.** A monitor judged signatures only when a statement edited them or the apex's keys. An expiry is no edit.

**Fix.** For each signed name that a watched one rests on, the monitor notes when a signature next begins or ends. It judges the name when the log's stamps pass that time, and also just before an edit, so a run from cron sees a renewal that came too late.
The zone's keys count too, and the NSEC record of an unsigned domain. A lapse is a state, like records that are not as expected: each run reports it and exits with 2, and the alert comes once a day.
If the signature of the zone's keys had expired before a run began, nothing is reported. A trial that replays an old zone is like that.

**Not chosen.** To date every statement exactly would take a request for each while a monitor catches up.

**Cost.** One entry in a map for each such name. A signature is checked again only if the name has one that is out of date.

**Open, and not shown in CI.** An NSEC3 record belongs to no name that a monitor watches, so the expiry of the one that shows a domain to be unsigned is not reported.

**Tests.** `TestASignatureThatIsLeftToExpireIsReported`, `TestASignatureThatExpiresInAReplayIsReported` and `TestAnOldZoneThatIsReplayedHasNoLapses`.
