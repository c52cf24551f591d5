# F5101: the farther of two archives gets no outside cosignature

**Found by** a model testing Halden beside other software, in 0.8.0.

**How it shows.** Two archives share a C2SP witness, and one has its answers after 750 ms. None of that one's certificates is cosigned, and its log says nothing. A reader whose policy demands the witness waits there for good.

**Cause.** The near archive has always moved the witness on, so the far one's first request gets 409. By its second, the witness is at the next statement, and the archive gives up.

**Still open.** No fix has been tried. The archive could guess the witness's size, and should log the failure.

**Test.** The story `the-farther-of-two-archives-gets-no-cosignature`.
