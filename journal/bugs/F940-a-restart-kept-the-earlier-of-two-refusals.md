# F940: a restart kept only the earlier of two refusals of one change

**How it showed.** A reader saw it while mending [F670](F670-the-front-sent-an-order-twice.md), and a test showed it. A change was refused, and again four minutes later. The replicas restarted.
Eight minutes after the second refusal, a copy without `Halden-Sent` was published.

**Cause.** Of the refusals in its state that were over a minute old, a replica that started noted only the first for each change. That one ended four minutes too soon.

**Fix.** It notes the later one too (`memory.go`).

**Cost.** None.

**Tests.** `TestARestartKeepsTheLaterOfTwoRefusalsOfOneChange` failed before.
