# F3011 and F3020: PowerDNS was not followed

**Found by** a model that put PowerDNS in front of the replicas.

**How it showed.** Replicas said that the primary was not followed, though its version was published. With a million delegations, no transfer ever succeeded.

**Cause.** PowerDNS signs as it transfers, so two transfers of one version have other ECDSA signatures. And after the SOA record it reads the whole zone from its database, while a replica waited 10 s for each message.

**Fix.** Two transfers are of one version if they differ only in the bytes of signatures that have the same keys and dates. New dates under an old serial still raise the alarm, since the published signatures will expire.

A transfer may pause for ten minutes. TCP keepalives find a machine that is gone. With a standby, a replica also gives up on a silent server that does not answer a question for its serial.

**Cost.** Without a standby, a primary that freezes during a transfer shows in the status after a minute, and not after 10 s.

**Tests.** `TestOtherSignaturesOfTheSameDatesAreTheSameVersion`, `TestATransferMayPause`, `TestAFrozenPrimaryIsNotWaitedForIfThereIsAStandby` and `TestPowerDNSsRolloversReachAValidatingResolver`.
