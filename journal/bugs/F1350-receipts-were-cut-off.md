# F1350: requests that waited for their receipts were cut off

**How it showed.** One submitter sent 1,800 changes a second to one replica, each on its own connection. Many were closed without an answer, though their changes were published.

**Cause.** A token's 2,049th connection closed its oldest ([F63](F63-a-limited-token-took-gigabytes.md)), which was the next to get its receipt. Also, the five
minutes that a server allows for an answer ran from the request's header, so a slow upload could use them up.

**Fix** ([`readers.go`](../../internal/node/readers.go)). No connection of a token is closed to make room. It may have 4,096, and a request on one more gets 429 before anything is done.
Above three quarters of that, each answer says `Connection: close`, so that idle connections cannot take every place. To close the idlest one instead would race with its next request.
The time for an answer runs from when it is known. Programs that need more send [bundles](../changes-in-bundles.md).

**Tests.** `TestNoRequestOfATokenIsCutOffToMakeRoom`, `TestALongWaitUsesUpNoTimeOfTheAnswer`.
