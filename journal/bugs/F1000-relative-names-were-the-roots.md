# F1000: relative names were completed with the root

**How it showed.** A file for `tld.` had no `$ORIGIN`, and `NS ns.bakery` was published as `ns.bakery.`. In an edit, `CNAME @` meant the root.

**Cause.** The origin began as the root, whatever the zone.

**Fix.** It is the owner of the SOA record, or for `halden submit` the published zone's name. If neither is known, a relative name is refused. So is `@` in an edit.

**Tests.** `TestARelativeNameIsTheZonesOrIsRefused`, `TestGeneratedFilesAreReadAsBINDReadsThem` and `cmd/halden/testdata/files.txtar`.
