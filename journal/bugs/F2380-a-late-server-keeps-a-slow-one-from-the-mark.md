# F2380: a late server kept a slow one from the mark

**Found by** a test that failed once under load, `TestOneHonestServerShowsAHandoverDespiteASlowClock`.

**How it showed.** One server played the log 30 s late, and the honest one took over a second for each request. After 10 s `Head` returned the late head, and `Newest` failed. The test had exactly a second for both, so the order of two timers decided.

**Cause.** A head is proved against the mark, and again if the mark has moved. The late server was asked each second, and each of its heads moved the mark while the honest proof was on its way.

**Fix.** A head that has been overtaken once goes first: heads that are stamped over 3 s earlier wait for it. And a head that is proved to lie behind one mark is not proved against later ones.
Not to ask the late server again would have mended one call, but not a light resolver, whose other calls move the mark too.

**Cost.** A server that shows a later certificate and withholds its proof can hold up an older head for as long as its own try lasts.

**Tests.** `TestALateServerCannotKeepASlowOneFromTheMark` and `TestAHeadBehindTheMarkIsProvedOnce`, which failed before.
