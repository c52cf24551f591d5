# F5060: a large alert never arrived

**Found by** a model testing the owner's tools, and one testing on separate machines.

**How it shows.** A thief pads a hijack with TXT records, and the webhook answers 413 for ever. Twenty moved domains give a text that a chat service refuses.

**Cause.** Every try sent the same body, whose size the hijacker chooses.

**Fix.** If a receiver refuses an alert of over 1,500 bytes with a status from 400 to 499, or fails in any way for one of over 64 KiB, it is sent the start of the text at once, under the same id. So is a program that fails for a long text. The alert's file keeps all of it.

**Cost.** A try that fails may be two requests. A receiver that recovers between the two gets only the short form.

**Tests.** `TestTheBareNewsArrivesIfTheWholeIsRefused`.
