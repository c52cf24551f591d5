# F401: readers that hang up delay all answers

**How it showed.** 200 strangers keep asking a witness for a run of entries, and hang up when it comes. `/head` then takes 2 to 5 s.

**Cause.** Since the fix of [F75](F75-readers-that-read-nothing.md), each of them had up to 4 MB of payloads read at once, and the debt fell on everybody. And a request queued once for its whole cost, which tiles always did.
A reader that hung up on a snapshot also cost a walk through the whole zone, and one that asked for a damaged payload a reading of it, and neither was charged.

**Fix.** A run's later payloads are read only as the reader takes them. A request queues anew for each 131 µs, so a cheap one waits for one slice of each other. Writing a snapshot stops at the first error, and a payload that is in doubt is paid for first.

**Cost.** In a crowd, a run of 128 entries queues 20 times. The first reader of a run with a damaged payload may get an answer that breaks off, and not 503.

**Tests.** `TestStrangersWhoHangUpHoldUpNoAnswer` fails without either of the first two rules, and `TestWritingStopsAtTheFirstError` without the third.

**Attack.** A second reader judged the change to `TestAReaderThatHangsUpPaysForWhatWasRead`, which now counts the bytes that are read and no longer assumes them. Its limit is the same, and it fails if nothing is charged.
