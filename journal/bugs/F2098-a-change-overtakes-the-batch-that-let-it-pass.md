# F2098: a small change overtakes the batch that let it pass

**Found by** a model testing the authority, and a model checking a record of clients' requests.

**How it showed.** A batch gave the zone's second server an address, and the next change took the first one's away. One statement had a zone with no reachable server. The same went for a name below a DNAME record that a batch removed.

**Cause.** In an unsigned zone the queue looked only for names in common. Several rules look further.

**Fix.** The gate says on what each verdict may rest (`gate/reach.go`). A change waits for edits of NS and DNAME records above its names. It overtakes nothing if it adds a DNAME record, bears on the zone's own servers, or has losses that may fit only because of waiting additions. To judge each change in every order would take an examination for each subset of the waiting batches.

**Cost.** Such changes wait for a batch. A batch that edits the NS records of the apex holds up all later changes.

**Test.** `TestAChangeDoesNotOvertakeOneThatLetItPass`.
