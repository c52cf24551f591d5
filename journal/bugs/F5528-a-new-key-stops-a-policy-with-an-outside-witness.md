# F5528: a named witness's new key stops a client whose policy demands an outside witness

**Found by** a model reading the guides against the promises, in 0.8.0.

**How it shows.** A policy names a witness of the roster, and demands [one outside it](../witnesses-outside-the-roster.md). That named witness changes its keys in the proper way, and the client stops at the handover.

**Cause.** The client takes a named witness's new key only if the approvals of the new roster meet the policy. An outside witness approves no roster.

**Open, and not shown in CI.** No fix has been tried, and there is no test.
