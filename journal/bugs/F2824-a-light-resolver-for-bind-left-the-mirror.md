# F2824: a light resolver for BIND left the whole copy's mirror

**Found by** a model testing the clients.

**How it showed.** A machine with BIND went from a whole copy to a light resolver, a name was changed, and it went back while its policy was unmet. BIND had the old name again, and `/readyz` said `serving`. Release 7 does the same.

**Cause.** A mirror is kept for each address. For BIND, a light resolver listens at another one, so it cleared the wrong mirror. The whole copy's then vouched for a zone that had been replaced.

**Fix** ([`mirror.go`](../../internal/dns/resolver/mirror.go)). A resolver whose own mirror names nothing clears the others in its folder, unless a running resolver holds them. That covers a whole copy whose `--listen` changes too.

**Cost.** If two resolvers share a `HALDEN_MIRROR`, one may clear the mirror of the other while that is stopped, which is then as after a boot. The units share none.

**Test.** `TestAResolverAtAnotherAddressClearsTheMirrorOfOneThatHasStopped`.
