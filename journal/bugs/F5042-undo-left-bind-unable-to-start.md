# F5042: `--undo` left BIND unable to start

**Found by** two models, one testing the guard and one following the guides, at 0.8.0.

**How it shows.** The line that includes `halden-zones.conf` has a comment behind it, or `named.conf.local` is a link. `--undo` succeeds, and BIND fails with "file not found". A second `setup` fails on such a machine too.

**Cause.** The undo deleted the file, removed only bare lines in regular files, and restarted BIND without a check.

**Fix.** Links are followed, and a line with a comment counts as an include. The undo empties the file, and deletes it only if `named-checkconf` passes without it. If a running resolver would not start again for any reason, the undo changes nothing. PowerDNS's configuration is now checked too. Knot Resolver 5 has no such check.

**Tests.** `TestBINDStartsAfterAnUndo` and `TestAnUndoRestartsOnlyAResolverThatWouldStart`.

**Cost.** None was found. If the undo fails while the package is removed, `prerm` still takes the locks out.
