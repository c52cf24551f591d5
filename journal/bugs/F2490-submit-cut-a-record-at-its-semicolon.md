# F2490: `halden submit` cut a record at its semicolon

**Found by** a model testing the clients.

**How it showed.** `halden submit add shop.tld. CAA 0 issue "ca.example; accounturi=…"` published the record without its restriction, and exited with 0.

**Cause.** The shell takes the quotes off, and the rest was read as a comment. Only TXT records were checked for that.

**Fix.** An argument with a bare semicolon is refused, whatever the type. So is one with a space, for each type that takes a varying number of strings.

**Cost.** An edit that is given word by word can have no comment.

**Test.** `TestNoStringIsCutOrSplitBecauseTheShellTookItsQuotes`.
