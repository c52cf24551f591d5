# F2230: a light resolver with four servers passes 48 MiB

**Found by** a model testing the clients and connectors.

**How it shows.** With four servers over TLS and a flood below a large name, it takes 53 to 56 MiB.

**Cause.** Probably that its bounds on connections and large proofs are for each server.

**Still open.** Not attempted.

**Test.** `a-light-resolver-with-four-servers-passes-48-mib`, in `review/findings`, is expected to fail.
