# F2100: a batch and a small change pass the gate together

**Found by** a model testing the authority, and a model checking a record of clients' requests.

**How it showed.** A small change came while the gate examined a batch. Both were confirmed, though in either order the second is refused: two zones had one serial, or no server of the zone had an address.

**Cause.** When the gate put the batch after the changes that had passed it, it repeated only some rules.

**Fix.** It counts the losses again at the names that those changes altered, and repeats the rules on the serial, glue, final dots, the zone's own servers and copies in other capitals. The first examination and the move share one list.

**Cost.** None measured.

**Test.** `TestALargeChangeIsHeldToTheRulesAfterThoseThatHavePassedIt`.
