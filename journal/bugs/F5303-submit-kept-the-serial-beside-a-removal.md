# F5303: `submit` kept the serial beside the removal of an SOA record

**Found by** a model testing the core.

**How it showed.** A change that also removed an SOA record which was not there came out under the old serial, so secondaries did not fetch it.

**Cause.** The command took any edit with an SOA record for one that sets the serial.

**Fix.** A removal does not count, as it does not at the server.

**Test.** `TestRemovingAnSOARecordSetsNoSerial`.
