# F802: a client whose clock was ahead misdated its first copy

**How it showed.** A tester suspected it, and a test showed it. A client that was five minutes ahead gave its first copy to each replica a `Halden-Sent` five minutes
in the future. One that arrives at once gets 503. One that is held up for five minutes passes for new, and so can undo a refusal or an order of that time (F3).

**Cause.** The client learnt a replica's clock only from an answer, and kept its own if that was within 2 s.

**Fix.** It dates no write before it has read that replica's clock, in the last minute: it asks `GET /time` if need be. Every answer gives the time in milliseconds,
as `Halden-Time`. The client counts on from there by its monotonic clock, so a copy may seem older than it is, and not newer.

**Cost.** One more round trip before the first write to a replica, and after a minute without an answer from it. A replica of an earlier release gives only `Date`, so there a
client may still be 2 s ahead. Behind a front, a date is as good as the agreement of the replicas' clocks.

**Tests.** `TestEvenAFirstCopyIsDatedByTheReplicasClock` fails without the fix. `TestAReplicaTellsAnybodyTheTime`. A replica that is paused now gets no copy from a new client,
so in F3's two scripts and in `late-copies-paused` the leader tells the time for it (`checker/relay`), and the copy is still the client's own.

**Attack.** A tester gave one replica behind the front a fast clock. It told the time, another got the order, and a late copy brought a revoked token back. A time that is over 2 s ahead is now believed only after three answers in a row
(`TestOneFastClockBehindAFrontDatesNoWrite`, which failed before). So a client whose own clock is behind asks for the time three times.
