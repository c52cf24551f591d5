# F893: one replica with a slow clock, behind a front, stopped every write

**How it showed.** A tester of [F802](F802-a-fast-clock-misdated-the-first-copy.md)'s fix set one clock of three back by 15 minutes, behind the shipped front. `halden submit` and `halden token revoke` timed out (B23, D29).

**Cause.** That fix believed a time that was behind at once, and the true time only after three answers in a row. Every third came from the slow replica.

**Fix.** A time that is behind is doubted too, until one more answer has not refuted it ([`clocks.go`](../../internal/net/writeapi/clocks.go)). No write is dated in between.

**Cost.** A client whose own clock is ahead asks for the time twice.

**Tests.** `TestOneWrongClockBehindAFrontStopsNoWrite` failed before and passes now. So does the tester's case.

**Attack.** With one replica down as well, a tester found every write going to the slow one, and every question about the time to the other. Once an answer has confirmed the time, one that disagrees now draws no question. The test has that case too.
