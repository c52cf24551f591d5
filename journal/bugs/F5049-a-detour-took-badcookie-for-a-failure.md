# F5049: with BIND, a domain that moved to a server that wants cookies failed

**Found by** a model testing the guard.

**How it showed.** After the move, none of 10 names resolved until BIND's old delegation expired.

**Cause.** The guard asked the new server in place of the old one, with BIND's cookie for the old one. It took BADCOOKIE for a failure, and told BIND only SERVFAIL.

**Fix.** If no server answers, and one has said BADCOOKIE or FORMERR, the resolver gets that reply. It then asks again with the server's cookie, or without EDNS.

**Test.** `TestADetourPassesOnAComplaintAboutTheQuestion`.
