# F122: replacing replicas as the guide says lost old statements

**How it showed.** All witnesses pruned. A replica was added, and the old one removed as soon as the newcomer voted. 539 of 600 statements were gone
for good.

**Cause.** A newcomer votes once it has the head, and fetches the past slowly afterwards. Nothing waited for that, or showed it.

**Fix.** Replicas tell each other how many statements they lack. `replica remove` waits while the one that is to leave has more of the log than
any other, and one of those is still fetching. `halden status` shows that.
For 64 statements or fewer the answer is 503, so the command waits. At first it was not, and `TestEveryReplicaIsReplacedUnderLoad` failed.

**Cost.** Two more numbers at the end of a keepalive, which version 5 ignores. Replacing the last replica that has everything takes as long as the
fetching, at about 16 certificates a second. For one that is stopped, cut off or stolen, see F233.

**Tests.** `TestReplacingAReplicaLosesNoHistory` fails without the fix.

**Attack.** A second reader had the leaving replica withhold its history, and found F233.
