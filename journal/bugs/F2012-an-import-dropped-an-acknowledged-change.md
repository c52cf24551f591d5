# F2012: an upgrade from version 5 dropped an acknowledged change

**Found by** a model testing the operator's tools.

**How it showed.** Version 5 acknowledged an NS record with another TTL than its RRset, and the replicas were stopped before the next tick. After the upgrade its receipt was 404, and nothing was logged.

**Cause.** The import put such changes among the unconfirmed ones, which a new leader judges again. Today's gate is stricter.

**Fix.** A change from a folder of version 5 is marked as promised, and every leader takes it without the gate. The rules that witnesses check have only become looser, so they sign it.
Inheritance had three more ways to lose it: a restart just after the first plan, a successor that had not heard the other folders, and the time-out for a backlog.
So until those changes are published, plans say that the import is not over. The old files then stay and are read again at a start, a claim needs most replicas, and a leader that cannot get a backlog claims again.
If every copy of a batch is lost, the changes after it do go through the gate, since they may be wrong without it.

**Cost.** With one replica of three, the log waits during that second or so.

**Test.** `TestAChangeThatVersion5AcknowledgedIsPublished`.
