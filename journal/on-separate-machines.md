# One consensus on separate machines

No release with one consensus, or with the zone on disk, had run on machines of its own. These questions were written down before any was borrowed.

| | question | why one machine cannot answer it | the least that can |
| --- | --- | --- | --- |
| 1 | Do the authority and the store survive real power cuts, under load and during a large batch, and with slow and full disks, wrong clocks and one-way cuts? | A kill keeps the page cache, and all processes share one clock and one disk | three replicas, nine machines of witnesses, and a client |
| 2 | Does a witness with one core, 1 GiB and 50 Mbit/s carry the largest signed zone, and does the simulator speak for it? | The witnesses' copies do not fit in its memory or on its disk, and they would share its cores | one machine for each witness of a few of the stream's groups |
| 3 | Does the leader keep its times when it talks to up to 1,000 addresses? | 2,000 processes starve on 32 cores (F84, F550), and loopback has one address and no queue | 2,000 witnesses on machines of one core, in steps, until a step shows a fault or teaches nothing |
