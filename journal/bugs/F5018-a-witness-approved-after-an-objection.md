# F5018: a witness approved after its operator had objected

**Found by** a model testing the roster's commands. Release 0.8.0 has it.

**How it showed.** The replica was down when the approval fell due. The operator objected, the replica came back, and the witness approved three seconds later.

**Cause.** The decisions were read once for a request that is repeated for 15 s.

**Fix.** They are read again as each request's body is sent. One try for each turn would not have been enough, since a try can wait seconds for its connection.

**Test.** `TestAnObjectionStopsAnApprovalThatIsBeingRepeated`.
