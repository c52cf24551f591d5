# F5017: `admit --all` brought a dropped witness back

**Found by** a model testing the roster's commands. Release 0.8.0 has it.

**How it showed.** A dropped witness applied for the first time, or the replicas lost their disks. `admit --all` then proposed it, and standing consent took it for reviewed.

**Cause.** Only the replicas' book of applications knew who had been listed, and it is neither complete nor backed up.

**Fix.** The command reads the log's earlier rosters. An applicant is a former witness if one of them has its line, or has its name while the roster in office does not. [F5015](F5015-standing-consent-lowered-the-threshold.md) makes it a stranger to consent.

**Cost.** While there is a new applicant, `roster applications` and `admit --all` fetch every earlier roster, which is about 650 kB each with 2,000 witnesses. They fail if no replica serves one.

**Test.** `TestAdmitAllLeavesOutADroppedFounder`.
