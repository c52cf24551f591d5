# F5048: the guard ran out of ports over TCP

**Found by** a model testing Halden beside other software.

**How it showed.** With 800 questions a second over TCP to one server, about a quarter of 40,000 were answered.

**Cause.** The guard opened a connection for each question, and each held its port for a minute after it was closed.

**Fix.** A connection waits two seconds for another question to the same server. If the server has closed it meanwhile, the guard opens a new one. All 40,000 were then answered, and 49 closed connections held a port.

**Test.** `TestQuestionsOverTCPShareAConnection`.
