# F2840: a witness that was suspended is sure of its old head

**Found by** a model that checked a record of clients' requests. It showed the same fault in a replica, and read this one in the code.

**How it showed.** In a test, a witness whose date went on by 15 s while its steady clock stood still, as in a suspend, would still say that the next statement is not published.

**Cause.** A head counts as the newest for 2.5 s, and only the steady clock counted those.

**Fix.** They are over once either clock says so.

**Cost.** After its date is set forward, a witness answers 503 in place of 404 until the next statement.

**Test.** `TestAWitnessThatWasSuspendedIsNotSureOfItsHead`.
