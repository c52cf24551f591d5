# F535: a test judged an earlier stall in place of its own outage

**How it showed.** CI's run under the race detector, on a very busy machine. `TestBINDThroughAnOutage` said that the resolver had stopped serving with no warning first.

**Cause.** The network stalled for 5 s just as the resolver started, so its first zone had all but reached the test's maximum age of 6 s when it came. The test looked for a warning before the
first expiry in the whole log. Before the outage that the test made, the resolver did warn.

**Fix.** The test reads the log from where the zone was last up to date. An earlier warning or expiry no longer counts, for it or against it.

**Cost.** None.

**Tests.** The test itself. All the tests of `deploy` also passed twice while every replica was paused for 3 s about every 12 s.

**Second reading.** A reader who did not write the change finds the test as strict. No limit or timing has changed, and the outage's own warning and expiry can only come after the last "up to date". A warning from an earlier stall could satisfy the old test, and now cannot
if the zone recovered. With the warning taken out of the resolver, the test fails.
