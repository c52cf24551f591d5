# F2203: small changes without a length go one a statement

**Found by** a model checking a record of clients' requests.

**How it showed.** The twelfth of twelve chunked requests was answered after 12 s.

**Cause.** A body of unknown length took all of its token's memory, until its receipt.

**Fix.** The replica reads up to 2 MiB ahead to learn the length. Beyond 32 KiB it does so for one body of a token at a time.

**Cost.** Up to 2 MiB more for each token.

**Test.** `TestBodiesWithoutALengthDoNotWaitForEachOther`.
