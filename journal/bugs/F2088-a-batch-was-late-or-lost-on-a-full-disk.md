# F2088: a batch was late or lost after the leader's disk filled

**Found by** a run of the simulator, once, at 2b0540e1.

**How it showed.** With 2,000 witnesses and replicas on three continents, the leader's disk filled a second after a batch of 3 MB was sent. 31 statements later the batch was not published.

**Not traced,** and not played again. It has no test, and is among [the faults that were only seen](../seen-without-a-test.md).
