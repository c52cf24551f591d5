# F13: old disks, or a rebuild, lost acknowledged changes

**How it showed.** Two old disks of three, a sole replica's, or a rebuild lost changes that had been acknowledged. The documents called that a limit.

**Cause.** The acknowledgement rested on the replicas' disks alone.

**Fix.** A change is confirmed only once it is published, and so is on the disk of every honest signer. Until then the answer is that it is not known. `halden` and the lab ask to be told as soon as a change is waiting, so that they can still pass a paused replica in 150 ms, and then wait for its number. If it has been lost meanwhile they send it again.

**Cost.** A submitter waits for the statement: `change_ms` in the lab's reports, and no longer one commit. Each change takes two requests. `POST /changes` says 200 where it said 202.

**Tests.** `TestBugOldDisksLoseAnAcknowledgedChange` and `TestAnOldDiskLosesNothingWhileTheOtherHoldersAreSilent`, which wait for the confirmation; the scenarios `rolled-back-in-an-outage`, `forgetful-majority` and `one-replica`. The other tests and the lab still demand that a change is published once it is *waiting*, so none has become one that checks nothing.

**Attack.** No write storm lost a confirmed change, with any disks. But the client's new wait for the number could confirm a lost change by another with its key: F193.
