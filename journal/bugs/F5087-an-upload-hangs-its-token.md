# F5087: one upload hung all other requests of its token

**Who found it.** Two models, one testing the writers' API and one the limits.

**How it showed.** While a token for some names uploaded 2 MiB, its one-line changes and even its questions got no answer for minutes.

**Cause.** All of a token's requests queued for one allowance of memory, in order and with no deadline.

**Fix.** Batches have one allowance, and small changes and bundles another. A request without a body needs none. A wait ends after 3 s, with 429.

**Cost.** A token can take 512 MiB at a replica, where it could take 256. A batch that gets 429 is uploaded again.

**Tests.** `TestAnUploadHoldsUpOnlyOtherBatchesAndNotForLong`.
