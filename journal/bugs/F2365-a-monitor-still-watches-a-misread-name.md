# F2365: a monitor still watched a misread name

**Found by** a model testing the fixes to the clients.

**How it showed.** It exited with 0 through a hijack, for the argument `a.tld/` and for a file with a full-width comma or `#`.

**Cause.** Arguments were held against a short list of forbidden marks. And both they and the lines of a file were judged before Unicode was mapped to ASCII.

**Fix.** One rule for both, after the mapping: letters, digits, `-`, `_` and dots, `*` as a whole label, and `/` between digits. All else needs an escape.

**Cost.** An argument with other punctuation needs a backslash.

**Tests.** `TestPunctuationInANameNeedsAnEscape`, which failed before.
