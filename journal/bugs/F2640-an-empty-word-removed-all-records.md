# F2640: an empty word removed all records of a type

**Found by** a model testing the clients.

**How it showed.** `halden submit remove shop.tld. TXT ""` removed every TXT record of the name, and exited with 0. An unset variable of the shell did the same.

**Cause.** The words of an edit were joined with spaces, so an empty one vanished. The fix of [F2490](F2490-submit-cut-a-record-at-its-semicolon.md) listed bad words, and missed this one.

**Fix.** Each word must have one of the forms that read as they stand: bare words, and strings in quotes. Any other is refused.

**Cost.** An empty string must now be written with its quotes inside the word, as `'""'`.

**Test.** `TestNoStringIsCutOrSplitBecauseTheShellTookItsQuotes`.
