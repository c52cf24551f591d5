# F954: the shipped cache gave a head of any age to readers who came together

**How it showed.** A tester of the clients started four monitors at once, behind nginx, 30 s after a delegation was changed. Three said that nothing had changed. A minute later they failed with `stale head` (D76).

**Cause.** While one request renews an entry, nginx gives the others the old one, which may be a day old. That keeps a crowd from the origin, and has no bound on age.

**Fix.** [The cache](../../deploy/nginx/halden.conf) keeps heads, lookups, the roster and evidence under the second in which they were asked for, in a folder of their own. Its lock still lets only one request through. Install the new file.

**Cost.** A reader who comes while another fetches that second's answer waits for up to half a second, since nginx looks no more often. A stalled origin gets one request a second for each such URL.

**Tests.** `TestReadersWhoComeTogetherGetNoOldHead` failed before.
