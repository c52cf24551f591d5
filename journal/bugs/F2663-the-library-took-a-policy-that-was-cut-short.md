# F2663: the library took a policy that was cut short

**Found by** a model testing the clients.

**How it showed.** A program read `signers 1`, which had been `signers 10`, and accepted a statement with a witness dead.

**Cause.** Only the command looked for the last newline, and `cosign.ParsePolicy` did not.

**Fix.** The check is in `ParsePolicy`.

**Cost.** A program that has its policy in a string must end that with a newline.

**Test.** `TestNoBeginningOfAPolicyIsOne`, which failed before.
