# F2641: a word lost its brackets and backslashes

**Found by** a model testing the clients.

**How it showed.** `halden submit add shop.tld. TXT "verify=(abc)"` published the two strings `verify=` and `abc`. A backslash was dropped from a NAPTR record, and quotes within a word split it.

**Cause.** The shell takes the quotes off, and the rest was read as a zone file is.

**Fix.** That of [F2640](F2640-an-empty-word-removed-all-records.md).

**Cost.** In an edit that is given word by word, a name in a record's data can have no escape. Put the whole edit in quotes.

**Test.** `TestNoStringIsCutOrSplitBecauseTheShellTookItsQuotes`.
