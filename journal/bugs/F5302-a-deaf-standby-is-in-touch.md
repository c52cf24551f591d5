# F5302: a standby that heard nothing counted as in touch

**Who found it.** A model testing the core.

**How it showed.** With two replicas, a firewall dropped the standby's incoming packets. No batch was taken and no full certificate made, for as long as that lasted.

**Cause.** A keepalive echoes the last one that came, advanced by the time since, however long ago that was. So the leader took the standby for one that hears it, and waited for its copies.

**Fix.** A replica echoes only what it has heard in the last 3 s.

**Cost.** After a longer cut, two replicas need one more keepalive to be in touch again.

**Test.** `TestAReplicaThatHearsNothingIsOutOfTouch`.
