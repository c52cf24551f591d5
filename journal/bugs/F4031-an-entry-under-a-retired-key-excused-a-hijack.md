# F4031: an entry under a retired key excused a served hijack

**Found by** [the fourth independent test of the private log](../testing-the-private-log.md#the-fourth-attempt). No release has it.

**How it shows.** The zone's DNS servers give a hijack just as the key for passes changes. The registry then writes that hijack under the old key, where no reader looks. A `halden check` that began before the switch takes the servers to have been ahead of the log.

**Cause.** While it waited for the log, the check followed the name's labels and not the key.

**Tests.** `TestAnEntryUnderARetiredKeyExplainsNothing`.

**Fix.** The check follows the log's apex too. Once the key has changed, the old labels explain nothing, and the name is asked for again.
