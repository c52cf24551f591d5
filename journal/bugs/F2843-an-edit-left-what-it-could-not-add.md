# F2843: an edit could leave a zone that BIND does not load

**Found by** a model testing the clients. Release 2b0540e1 has it too.

**How it showed.** An edit removed the address of one of the zone's own two name servers, or the key beside a CDS record. It was published, and BIND loaded no export. The gate refuses to add the same state.

**Cause.** Those rules looked only at the NS and CDS records that a change adds.

**Fix.** The rules for CDS and CDNSKEY, and for the addresses of the zone's own servers, also look at what an edit takes away. A whole zone is exempt, as from all that only BIND's files refuse, so that a primary's zone goes on for the servers that take it by transfer.

**Cost.** Such an edit must also remove the CDS or NS record, or be forced. The rule for addresses was once undone for that reason: it refuses edits that harm no resolver, such as to take down one of two servers. But an export that BIND does not load is the greater harm, and the refusal says what to add.

**Tests.** `TestAnEditLeavesNoCDSRecordWithoutItsKey` and `TestAnEditLeavesNoOwnServerWithoutAnAddress`.
