# F3019: 300 followers shut out a witness's health checks

**Found by** a model running a public witness.

**How it showed.** With 300 followers, `/healthz` and `/metrics` gave no answer while the witness signed, and the guide says to restart it then. The 44 surplus followers hung, and got no 503.

**Cause.** The witness accepted 256 connections, which is also the number of requests at which it says 503. So it never said that. A replica and an archive had the two numbers equal too, and closed a reader's connection instead.

**Fix.** Every node keeps 768 more connections than it serves requests. A reader who gets 503 loses its connection, and beyond that number the stillest one is closed. A witness paces new connections apart from the bytes of the open ones.

**Cost.** A witness can have 1,024 connections open, in place of 256.

**Test.** `TestReadersDoNotShutOutAWitnessesHealthChecks`.
