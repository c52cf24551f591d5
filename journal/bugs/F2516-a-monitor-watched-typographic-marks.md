# F2516: a monitor watched a name with typographic marks

**Found by** a model testing the clients.

**How it showed.** It exited with 0 through a hijack, for a file with curly quotes, an ideographic comma or a non-breaking hyphen.

**Cause.** The fix of F2365 judged the name in Punycode, which hides such marks.

**Fix.** A name that is given in Unicode may have no punctuation or mathematical sign outside ASCII, but for the five marks that RFC 5892 allows.

**Cost.** A name that truly has one must be given in Punycode.

**Test.** `TestTypographicMarksMakeNoName`, which failed before.
