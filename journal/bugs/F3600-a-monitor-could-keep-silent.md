# F3600 to F3603: a monitor could keep silent, or be late

**Found by** a model that followed the owner's guide on a running network, and read the code.

| how it showed | cause | fix |
| --- | --- | --- |
| F3600. If the folder of alerts could not be read, every alert was dropped, and the monitor said that it was well | Any error other than "no such file" was taken to mean that the alert had been raised | Only a file that is there counts |
| F3601. On a full disk, four hijacks raised no alert. The owner would have heard only that the monitor was failing, after five minutes | The client stops when it cannot save its newest certificate, and an alert was sent only once it was saved | A running monitor keeps the client's files in memory, and sends the alert unsaved. Its place moves only once all is on the disk |
| F3602. `halden check` passed a referral that denied the DS records or said NXDOMAIN, and records in a section where no resolver takes them. A name that every server refused was only logged. Below a DNAME record in an opt-out zone, it raised a false alarm | It compared the reply's records as one heap | It reads a reply as a resolver does. A name without any answer is a failure |
| F3603. With a million names, an edit of the list held alerts back for 23 to 27 s | The monitor started anew | It [looks only at the added names](../telling-the-owner.md#a-list-of-a-million-names) |

A program that hung also left its children behind at each try, and `$GENERATE` in the expected records could fill the memory.

**Tests.** `TestAnAlertThatCannotBeSavedIsSentAtOnceAndSavedLater`, `TestAFullDiskHidesNoChangeAndNoHandover`, `TestAReplyIsTakenAsAResolverWould`, `TestANameThatEveryServerRefusesIsAFailure`,
`TestOnlyTheAliasThatADNAMEGivesIsHarmless`, `TestAnEditedListTakesNoNewView`, `TestAProgramThatHangsLeavesNoProcessBehind` and `TestExpectedRecordsThatWouldBeMisreadOrFillTheMemoryAreRefused`.
