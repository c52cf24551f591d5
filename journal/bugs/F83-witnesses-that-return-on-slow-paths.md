# F83: witnesses that return on the worst paths are too slow to sign

**How it showed.** A quarter are away for 30 s and return at 300 ms and 10%, and then another quarter die. Ticks took 4.1 to 4.8 s on a quiet zone, and 19 s at 300 changes a second.

**Cause.** A chain of round trips of up to 1.3 s each. A witness learned how long the log was only from its sample. Replicas refused a third of the questions, and the witness asked again before any answer could have come.
An answer of a dozen packets seldom arrived whole, so half of a replica's took over 1.7 s. And the changes of each statement that was proposed meanwhile were sent for only at its turn.

**Fix, for a quiet zone.** Nothing that can be foreseen may cost a round trip.

- A replica answers the first hello of a witness that is far behind with its newest certificate.
- A question that cannot be afforded waits, for up to a second, and the askers take turns. Each pays as before, and the answers still go last on a replica's link (`catchup/queue.go`).
  There only questions for shards wait, since liars can hold other answers back.
- On a path of over 250 ms, or after 500 ms of catching up, runs are asked for in shards, of which any two thirds will do, with payloads of up to 176 KB in them (`catchup/shards.go`). The answer is verified like any other.
- The witness waits for one and a half of its own round trips before it asks another, and gathers the changes of proposed statements while it catches up.

With 2,000 witnesses the worst tick went from 4,135 ms to 2,291.

**Tried,** for a busy zone. The same took `returning-on-slow-paths` (20 witnesses, 300 changes a second) from 7.1 s to 3.1. Of eight seeds, three still have one late tick, of up to 3.2 s; at 70 changes a second one has, of 3,022 ms.
With 2,000 witnesses at 300 a second the worst tick takes 11.4 s. Payloads of over 176 KB, and those of proposed statements, still come in chunks of 8 KB, of which half are lost between two such witnesses. A code for chunks was not built.

**Cost.** One more message, `Shard`, and a field that version 5 ignores. Shards take half as many bytes again, and up to 1 ms to make and 3 to decode. A replica charges 4 KB for each, so that liars who ask for them get no more messages out of it than before.

**Tests.** `back-on-slow-paths-quiet` failed before and passes now. `TestQuestionsWaitForTheirTurn` and `shards_test.go` have the rules, false shards and a peer of version 5.

**Attack.** A second reader found [F503](F503-questions-for-shards-shut-out-the-rest.md), [F504](F504-a-witness-that-gets-no-shards-cannot-replay.md) and a case of [F500](F500-answers-overfill-a-thin-link.md). Version 5 and the first builds of version 6 both decode a question for shards as a plain one.
`back-on-slow-paths-busier` is a harsher case than the one that it replaces in CI, which the check of the promises still plays.

**Measured again** with compressed chunks, `back-on-slow-paths-busier` still has ticks of 9.9 s. [Playing the target](../playing-the-target.md#the-aims) has the figures.

**Fix, for a busy zone.** The witness jumps, and gets the zone's parts in shards, each from several peers. With 2,000 witnesses the worst tick went from 13.0 s to 2.7.
[Coming back to a busy zone](../coming-back-to-a-busy-zone.md) has each step. `back-on-slow-paths` and `back-on-slow-paths-busier` failed before and pass now. A large zone is [F90](F90-witnesses-that-return-to-a-large-zone.md).
