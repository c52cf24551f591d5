# Comparing the DNS with the log

**The problem.** Until resolvers use the log, a registry can take a name on its ordinary servers and leave the log clean. The two are never in step: each gets a new version from the signer by its own way.

| rule | why not |
| --- | --- |
| compare once | Every change that the owner asked for raises an alarm |
| compare the serials first | The liar chooses the serial |
| ask both again until they agree, for 30 s | A hijack that ends within those 30 s is forgiven, though its answer was in hand |
| keep a whole copy, and every version of the last 30 s | One name would cost the whole zone, and the command would wait 30 s even when all is well |
| **a served RRset is right if the log has it at some time within 30 s of the answer** | |

When all agrees, that takes one proof and two queries for each address. Otherwise the later versions come from following the log, and applying its edits to the few names concerned.

The earlier versions cannot be had, since servers prove only the head. But the last 30 s of statements show whether the name was edited at all. If it was not, the answer is judged as it is. If it was, the name is asked for again 30 s later, when all versions of the window are known.

**What is left:** a registry that makes an edit without effect just before it lies, and stops lying within 30 s, passes. So does one that knows the monitor's address. Asking from one place cannot close the second gap, so the first was not worth old snapshots at every server.

The log's side of each answer is made by the light resolver's code, so wildcards, aliases and glue need no second set of rules. Comparing only NS and DS records would have missed a server that stops referring, and answers for `www` itself.
A server that the log delegates the child to may do that, and then only the DS records are compared.

A signature is said to be the zone's only if the log's proof shows that very name, and the signature is not a wildcard's. Otherwise an accuser could put any true record into a made-up answer, hide its name in the proof, and have it called a signed lie.

Against NSD with the real .gov zone, 10,000 delegations took 15 s and 10 s of CPU on a busy machine, and none differed. Eight names are asked for at a time, so that a server which limits its rate does not drop the queries.
