# F900: with one replica paused, no whole zone got through the shipped front

**How it showed.** A tester of the clients paused a follower. `halden submit --zone` through nginx then timed out every time, while the log was well (B21, B23).

**Cause.** A paused replica still takes connections. The front waited a minute for it, and the client gave up first, so nginx never counted a failure.

**Fix.** [The front](../../deploy/nginx/authority.conf) gives a read of the log 6 s, as the cache does, and then tries the next replica. Install the new file.

**Cost.** None.

**Tests.** `TestTheFrontTakesAReadPastAReplicaThatIsPaused` failed before and passes now. So does the tester's case.
