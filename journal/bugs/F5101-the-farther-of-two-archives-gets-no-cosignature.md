# F5101: the farther of two archives gets no outside cosignature

**Found by** a model testing Halden beside other software, in 0.8.0.

**How it shows.** Two archives share a C2SP witness, and one has its answers after 750 ms. None of that one's certificates is cosigned, and its log says nothing. A reader whose policy demands the witness waits there for good.

**Cause.** The near archive has always moved the witness on, so the far one's first request gets 409. By its second, the witness is at the next statement, and the archive gives up.

**Fix.** An archive that came second with the last statement expects that again, and tells the witness that it has the new one already. So its first request succeeds. If the guess is wrong, the 409 gives the true size, as before.
An archive that gets no cosignature because it is overtaken now says so in its log.

**Cost.** One more request each time that the order of two archives changes.

**Test.** `TestAFarArchiveGetsCosignaturesBesideANearOne`. The story `the-farther-of-two-archives-gets-no-cosignature` showed it.
