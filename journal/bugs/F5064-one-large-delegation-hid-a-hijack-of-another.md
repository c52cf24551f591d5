# F5064: one large delegation hid a hijack of another name in the DNS

**Found by** a model testing the owner's tools.

**How it shows.** One name of a list has a proof of over 224 KiB. `halden check` failed without naming the hijack of another. The monitor raised no `dns` alert, and advised to give `--dns=false`.

**Cause.** The first name that could not be proved ended the whole check, and the differences found so far were dropped.

**Fix.** While the log's head can be read, a failed proof is that name's problem alone. The others are judged and reported. The check still fails for that name, and so does the monitor's round. It costs one request for each such name.

**Tests.** `TestANameThatCannotBeProvedHidesNoOther`.
