# F5520: a signer's second version under one serial is never published

**Found by** a model reading the guides against the promises, in 0.8.0.

**How it shows.** The signer is restarted with an edited file, and uses a serial again. The log differs from the signer until the next serial.

**Cause.** Replicas take only a version whose serial is above the highest that was taken.

**Still open, and no fix is possible for a signed zone.** DNS servers fetch a zone only when its serial rises, so those that have the first version would keep it, and answer otherwise than the log. To raise the serial takes the signer's key, since the SOA record is signed.

An unsigned version could be given the next free serial. But the serial is the only order that a primary gives its versions. A second version looks exactly like a first one that has come back, from a backup or from the other of two servers, and to publish that would undo a confirmed takedown.
That is why the guide promises that it is not published. The operator knows which is the newer, and can say so with one command.

The replicas notice within two minutes. Their status then says to raise the serial, or to run `halden serial`.

**Tests.** `TestBugASecondVersionUnderOneSerialIsNeverPublished` shows it, and `TestASecondVersionUnderOneSerialIsReported` the alarm.
