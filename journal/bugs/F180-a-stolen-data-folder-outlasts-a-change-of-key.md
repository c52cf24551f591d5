# F180: whoever has copied a replica's data folder can still speak as that replica after the authority's key is changed

**How it showed.** The check of D17, at 28af9af. A replica's data folder and the authority's key are copied. The key is changed, as the guide says for a theft.
The copy is then started in that replica's place, with only the retired key. The leader counts it as a voter in touch, it makes a majority with one other, and a change
that is sent to it is published. With an empty folder and the retired key, all of that is refused. L9 says that a stolen transport key serves "until the authority's key is changed".

**Cause.** A replica keeps its transport key for good, and has the new authority key vouch for the same one (`takeIdentity` in `transport/identity.go`). The others keep
that credential, so the thief never has to show one. A lead: make a new transport key when a signer has not vouched for the saved one.

**Tests.** `review/promises/by-hand retired-key-and-disk`, which `review/findings/` plays as `a-stolen-folder-outlasts-the-key`. `retired-key` is its control.

**Still open.** Changing the authority's key does not shut out someone who has copied the data folder of a replica that is still in use. Delete `data/transport.key` on each
replica when you restart it with the new key.
