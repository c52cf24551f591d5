# F5066: from cron, a hijack that returned raised no alert

**Found by** a model testing the owner's tools.

**How it shows.** The DNS serves a hijack, is put right, and serves it again on the same day. The second run that sees it posts nothing.

**Cause.** Only a running monitor knew when a difference began. A single run's alert had an id of the difference and the day.

**Fix.** The state keeps which names differ, how, and since when, and the id includes that time. If the file is lost, a difference is alerted again. A single run now also compares the DNS if its pass has failed. It costs one small file.

**Tests.** `TestEachRunKnowsWhichNamesDifferedInTheDNS`.
