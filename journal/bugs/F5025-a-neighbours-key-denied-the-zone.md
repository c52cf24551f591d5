# F5025: the root's wildcard answered for an unsigned guarded zone

**Found by** a model testing the guard.

**How it showed.** The root's server handed out `tlc. NSEC tle.`, signed with the key of `tlc.`. Unbound filed it under the root, and answered for every name in `tld.` from the root's wildcard, with AD.

**Cause.** The guard checked an NSEC record's span only if an ancestor had signed it.

**Fix.** The guard refuses an outsider's NSEC record that spans the zone, whoever signed it, unless it only wraps round within another zone. It removes a child's NSEC record that reaches out of the child.
As a second defence, `setup` now turns off Unbound's `aggressive-nsec` and PowerDNS's `aggressive-nsec-cache-size` for every zone.

**Cost.** Those two resolvers ask about each absent name, in all zones, where they could deny some from their caches.

**Tests.** `TestWhatAnAncestorMaySay` and `TestWhatAChildMaySay`.
