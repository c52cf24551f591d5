# F2843: an edit could leave a zone that BIND does not load

**Found by** a model testing the clients. Release 2b0540e1 has it too.

**How it showed.** An edit removed the address of one of the zone's own two name servers, or the key beside a CDS record. It was published, and BIND loaded no export. The gate refuses to add the same state.

**Cause.** Those rules looked only at the NS and CDS records that a change adds.

**Fix.** They also look at what an edit takes away, which may be the delegation above such a server. A whole zone is exempt, as from all that only BIND's files refuse, so that a primary's zone goes on for the servers that take it by transfer.

**Cost.** Such an edit must also remove the NS or CDS record, or be forced.

**Tests.** `TestAnEditLeavesNothingThatItCouldNotAdd`, and the tester's script with `named-checkzone`.
