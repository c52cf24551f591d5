# F5510: behind the guard, clients that ask from port 53 or 853 get no answer

**Found by** a model reading the guides against the promises, in 0.8.0.

**How it shows.** A client on another machine whose source port is 53 or 853, as some old forwarders have, times out.

**Cause.** The guard's rules take every packet of the resolver's user to those ports for a question.

**Open, and not shown in CI.** No fix has been tried, and there is no test. A client on the resolver's own machine did get its answer at port 853, so a test needs one on another.
