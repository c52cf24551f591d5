# F911: a handover does not wait until the newcomers have the log's history

**How it showed.** In the run of [F910](F910-full-certificates-went-with-the-retired-witnesses.md), half of the first certificates could not be had either, and in a longer log four fifths. The disks of the retired witnesses still had them, but no node that ran did.

**Cause.** A newcomer is ready once it has the head. It fetches what came before in the background, at some 16 certificates a second.

**Not done.** To hold the handover until the newcomers have it all. That is three weeks for each year of the log, during which a failing roster could not be replaced, and for ever if they have limits. No promise covers the loss of every disk that has a statement; the guide now says how not to get there.

**Cost.** None.

**Tests.** `TestBugHistoryOutlastsAHandoverInWhichNobodyStays` is marked as expected to fail. Its log is short, and F910's wait came to be long enough to fetch it, so it now withholds the oldest certificates until the disks are lost. A second reader found that it fails for the right reason. A fix that holds the handover would have to lift that sooner.

**Still open.** If a handover replaces every witness that has the log's history, and all the replicas lose their disks before a newcomer has fetched it, no running node has the old statements and certificates. Let some witnesses that keep everything stay, or keep the retired ones' data folders, until the newcomers' `/status` shows no `missing_statements` and no `missing_certificates`.
