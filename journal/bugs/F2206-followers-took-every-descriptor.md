# F2206: followers took every descriptor

**Found by** a model testing the core.

**How it showed.** Under a hard limit of 4,096 open files, submitters got no answer, and the ledger could not be read.

**Cause.** The cap of 16,384 readers ignored the process's limit.

**Fix.** Readers leave room for one token's connections and the node's files.

**Cost.** Fewer readers under a limit below 22,528.

**Test.** `TestReadersLeaveDescriptorsForSubmittersAndFiles`.
