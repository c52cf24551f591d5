# F5077: removing large names stopped all versions

**Found by** a model testing the connector to the registry's signer, in 0.8.0.

**How it shows.** A registrant has 13 hosts with 2,000 addresses each. The version that deletes them is refused as too much work for so short a change. So is every later version, and `halden primary accept`.

**Cause.** The bound on a change's work applied to the difference between two versions too. That removes a name in about 15 bytes, and cannot be sent in parts.

**Fix.** The difference to a whole zone is not weighed, unless its token is for some names only.

**Cost.** Such a difference of under 16 KiB can make each witness read up to 64 KiB for each of its names within one tick. The log has carried those records before, and they can be removed only once.

**Tests.** `TestAVersionMayRemoveLargeNames`.
