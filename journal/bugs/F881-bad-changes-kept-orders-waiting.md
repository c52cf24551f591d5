# F881: with 2,000 witnesses, a stream of bad changes kept orders and refusals waiting

**How it showed.** A developer measured the cost of [F392](F392-a-refusal-and-a-sender-that-gives-no-time.md)'s fix in the simulator. With 200 bad changes a second, none of six refusals was told in 30 s, and two orders of three were not confirmed.
Ticks and good changes were on time.

**Cause.** The escrow listed every refusal, in 44 bytes, and each witness fetched that from the leader. That is 18 MB a second, and the leader gave witnesses about 11, also on a link of 1 Gbit/s. So each escrow took longer than the last, and an order is in the same escrow.

**Fix** (`lost.go`). Of the refusals of each 10 s, an escrow lists only 131,072 divided by the number of witnesses: 65 for 2,000, and all for up to 32.
One entry stands for the rest, as it did for those beyond 4,096, and binds as long as the newest of them. So none is forgotten, and the format is the same.

**Cost.** After more refusals than that in 10 s, and then a loss of disks, or a restart of most replicas before the next statement, every new change without `Halden-Sent` gets 503 until eleven minutes after the last of them. Before, that took 4,096 refusals.

**Tests.** `TestBugBadChangesKeepOrdersAndGoodChangesWaiting` in `lab/sim`, with `-large`, plays that case. `TestARefusalAmongTooManyToListOutlastsARebuild` holds that a refusal which is not listed still binds.

**Attack.** A tester restarted two replicas after a burst, with their disks whole, and met that cost. A log that has the escrow's marker and a later statement lacks none of those refusals, and now goes by its own (`TestARestartAfterManyRefusalsKeepsNoSenderWaitingThatGivesNoTime`).
