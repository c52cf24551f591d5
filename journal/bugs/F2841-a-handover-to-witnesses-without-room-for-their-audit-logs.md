# F2841: a handover counted on witnesses that could not write their audit logs

**Found by** a model testing the operator's tools. It is what was left of [F2624](F2624-a-witness-without-its-audit-log-passes-for-able.md), and release 2b0540e1 has it too.

**How it showed.** Two newcomers had `audit_log` on a full disk, and the next roster needed one of them. They counted as ready, the log was handed over, and it stopped.

**Cause.** The file is first written with a signature, and a newcomer signs nothing before the handover.

**Fix.** A witness that no roster lists looks at its start, and every second or two, whether the file can be opened and its disk has room. If not, it is not ready, and its status says why.
The first form took a file system that reports no size for a full one, as a model that tried to break it showed.

**Cost.** One more look at that disk each second, for such a witness. A disk that is full but for the reserve of root counts as full, also for a witness that runs as root.

**Tests.** `TestANewcomerWhoseAuditLogHasNoRoomIsNotReady`. With the script `an-audit-log-without-room-holds-a-handover-back` the handover waits, and in its control it happens.
