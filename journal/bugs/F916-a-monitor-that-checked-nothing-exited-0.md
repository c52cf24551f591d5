# F916: `halden monitor --every` exited with 0 though it had checked nothing

**How it showed.** A tester stopped one with SIGTERM after every pass had failed. Status 0 means that nothing has changed.

**Cause.** A signal between two passes dropped the last one's error.

**Fix.** That error stands, so the status is 1.

**Cost.** A monitor that is stopped just after one failed pass exits with 1 too.

**Tests.** `TestAMonitorThatIsStoppedAfterAFailedPassSaysSo` fails without the fix.
