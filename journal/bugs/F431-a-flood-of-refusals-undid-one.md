# F431: after 4,096 other refusals, one replica refused a request that another published

**How it showed.** A change was refused, and then 5,000 others. The leader started from a compacted log. The change was sent again within 40 s: a follower said that it never would be published, and the leader published it.

**Cause.** F191 bounded by time for how long a refusal is told. The replicated state is bounded by count too.

**Fix.** A refusal is not told once the state has let it go (`lapsed` in `authority/refusals.go`). Within 20 statements it is renewed, as after an outage.

**Cost.** After 4,096 later refusals, a repeat that comes 20 to 40 s after its refusal gets 503, as later ones always did. A renewal puts off the next verdict by up to 20 statements.

**Tests.** `TestManyRefusalsDoNotMakeTwoReplicasRefuseAndPublishTheSameRequest` fails without the fix.

**Attack.** A second reader saw the test fail without the fix, and played write storms with floods of 5,000 and 85,000 refusals. The rule held only for a state that is new, and of the same log: see F480 and F482.
The setup of `TestTwoReplicasDoNotRefuseAndPublishTheSameRequest` moved unchanged, so that test is as strict.
