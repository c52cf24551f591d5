# F947: through the front, a large change waited out its timeout for a paused replica

**How it showed.** A tester of the clients paused a follower, and sent changes of 1.5 MB through nginx. One in three failed after a minute, though the log was well. Nothing was lost.

**Cause.** One try may take 40 µs for each byte, and with one URL the client had nobody else to ask. The front sends a POST to one replica only, as it must.

**Fix.** [The front](../../deploy/nginx/authority.conf) gives a replica 20 s to answer a change of under 10 MB. The client then sends it again, which its key makes safe. Install the new file.

**Cost.** Such a change takes 20 s longer if it meets a paused replica. One that waits for 20 s behind a slow upload of the same token gets 504, and is sent again. A larger one takes a minute longer, as before, and needs a longer `--timeout` then.

**Tests.** `TestTheFrontGivesUpOnAPausedReplicaBeforeASubmitterDoes` failed before.

**Attack.** The first fix had the client send more copies meanwhile. A tester showed that on a link of 300 kbit/s they crowded each other out, so that a change of 1 MB never arrived. That fix is gone.
