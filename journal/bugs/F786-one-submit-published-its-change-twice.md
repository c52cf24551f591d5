# F786: one run of `halden submit` published its change twice

**How it showed.** A tester of the clients cut the link of `halden submit --timeout 20m` just as its change was taken. A later change replaced the record, and 610 statements and 67,200 changes passed. The link came back, the same process sent its change again, and that undid the later one (D3, D79).

**Cause.** The client repeats a change for as long as its timeout, and each copy gave only its own time. A replica took it for new once it had forgotten the key. Besides, `net/http` repeated a change by itself when a used connection broke, and if it then could not dial, the client held that nothing had been sent.

**Fix.** A repeat says when the first copy that may have been taken was sent (`Halden-First-Sent`). A replica that does not know the key takes the change only if it remembers all since then, or at most 500 statements have passed (`memory.go`). Only the client itself repeats a change. After eight minutes `halden submit` no longer says that it is safe to send the change again.

**Cost.** A change whose first copy was lost ten minutes ago, or eight if the replicas have restarted since, gets 503 until its timeout, and ends as "not known". Time in which the log stood still does not count. Replicas of earlier releases ignore the header.

**Tests.** `TestARepeatSaysWhenTheFirstCopyThatMayHaveBeenTakenWasSent`, `TestACopyThatIsLostWithItsReplicaMayHaveBeenTaken` and `TestARepeatIsTakenOnlyIfItsKeyCannotHaveBeenForgotten`.
