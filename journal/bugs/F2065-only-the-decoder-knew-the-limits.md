# F2065: only the decoder knew the limits

**Found by** a storm (seed 9763850), and traced by a model reviewing the design.

**How it showed.** A leader sent a `Published` that nobody could read. A `Petition` overflowed at 3,125 approvals.

**Cause.** The leader had adopted ten statements, and listed nine as earlier ones, where eight are allowed. The window bounds only what it drafts. Lengths were checked only in decoding, and the test world never decoded.

**Fix.** `wire.Append` fails wherever `Decode` would. The transport sends no such message, and the test world panics on one. A leader offers at most nine certificates at a time, and a petition goes in parts.
A guard has room for the largest roster, and a roster that witnesses could not keep is refused when it is proposed.

**Cost.** None. `wire.Marshal`, which is for files, still reports no error.

**Tests.** `TestALeaderHasMoreThanAWindowOfCertificatesHeld`, `TestTheEncoderRefusesJustWhatTheDecoderWould`, `TestThePetitionsOfTheLargestRosterCanBeSent`.
