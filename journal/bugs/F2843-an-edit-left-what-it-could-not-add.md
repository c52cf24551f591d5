# F2843: an edit could leave a zone that BIND does not load

**Found by** a model testing the clients. Release 2b0540e1 has it too.

**How it showed.** An edit removed the address of one of the zone's own two name servers, or the key beside a CDS record. It was published, and BIND loaded no export. The gate refuses to add the same state.

**Cause.** Those rules looked only at the NS and CDS records that a change adds.

**Fix.** The rule for CDS and CDNSKEY also looks at what an edit takes away. A whole zone is exempt, as from all that only BIND's files refuse, so that a primary's zone goes on for the servers that take it by transfer.

**Cost.** Such an edit must also remove the CDS record, or be forced.

**Built, and undone.** [The same rule for addresses](../refusing-a-lame-own-server.patch) passed the finder's script. But it refused edits that release 2b0540e1 takes and that harm no resolver, such as to take down one of two servers, or the child zone above one.
The script of an earlier bug makes just that edit, and could no longer be played.

**Tests.** `TestAnEditLeavesNoCDSRecordWithoutItsKey`. `TestBugAnEditLeavesAnOwnServerWithoutAnAddress` is expected to fail.

**Still open.** An edit may leave one of the zone's own servers without an address, and BIND then loads no export from a file.
