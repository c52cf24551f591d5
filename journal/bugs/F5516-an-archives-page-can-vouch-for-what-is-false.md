# F5516: an archive's page can vouch for what is false

**Found by** a model reading [the design of the page](../verifying-in-a-browser.md), in 0.8.0.

**How it shows.** An archive can serve a false script, which calls anything verified. The true script shows a roster as verified for half a minute before it has checked that each witness holds its key.

**Cause.** The script comes from the party that it checks, and 2,000 proofs of possession take that long in a browser.

**Open, and not shown in CI.** No fix has been tried, and there is no test.
