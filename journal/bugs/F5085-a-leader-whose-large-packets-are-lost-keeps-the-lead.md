# F5085: a leader whose large packets are lost keeps the lead

**Found by** a model testing the core under faults, in 0.8.0.

**How it shows.** The leader's path to the witnesses loses packets of over 1,000 bytes, and the log stops. At 1,200 bytes ticks go on, but no batch is published, and the status says that all is well. The log also stops if one replica of three is down, and large packets to the other standby are lost. In each case, killing the leader or that standby ends it within about two seconds.

**Cause.** A leader gives way by its poll and its hellos, which are tiny packets. Nothing looks at a statement or an offer that makes no progress. It resigns over uncopied plans only if most replicas are able without it.

**Still open.** No fix has been tried. A leader whose oldest statement or offer has gained nothing for some seconds could give way to an able standby, or renew its set if it cannot.

**Tests.** The stories `a-leader-whose-large-packets-miss-the-witnesses-stops-the-log`, `a-leader-whose-large-packets-miss-the-witnesses-publishes-no-batch` and `with-one-replica-down-lost-large-packets-to-the-other-stop-the-log`.
