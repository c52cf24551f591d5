# F3352: Knot Resolver keeps a parent's NSEC3 record for a second

**Found by** [a model testing the guard](../a-forgers-try.md).

**How it shows.** `co.tld.` is guarded, and `tld.` is not. In its denial of another name, the key of `tld.` signs an NSEC3 record for the hash of `a.first.co.tld.`.
Knot Resolver 5.6 then says, with AD set, that this name has no TXT record. The root's key can do the same, by giving `tld.` another key.

**Cause.** The guard cannot tell which name a hash stands for, so it gives such records a TTL of 0. Knot Resolver keeps them until the second ends, and a further denial can bring them again.
It looks at the parent's records only while it does not have the zone's own NS records, as after its start or while the log is down.

**No setting ends it.** We found no setting that stops Knot Resolver answering from cached NSEC3 records. The guard cannot refuse them, since an honest parent denies names with them.
Unbound and BIND did not use such a record, and `setup` turns that cache off in PowerDNS. A top-level zone is not affected, because the guard lets the root sign no NSEC3 record.

**Fix.** Knot Resolver's file has a small Lua layer, which keeps every NSEC or NSEC3 record with a TTL of 0 out of the cache. The record still proves the reply that it came in.

**Not chosen.** The guard could hold such a reply until the second has ended. That would delay each of the parent's denials, and was only reasoned.

**Tests.** `TestKnotResolverUsesNoParentsNSEC3RecordWithinItsSecond` and `TestAParentsNSEC3RecordDoesNotStayToDenyANameOfTheZone`.
