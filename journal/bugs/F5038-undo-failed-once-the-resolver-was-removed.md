# F5038: `--undo` failed once the resolver's package was removed

**Found by** a model testing the package under a real systemd, at 0.8.0.

**How it shows.** Unbound is removed in favour of BIND. `--undo` then fails at every try, and `setup --bind` asks for that undo.

**Cause.** `systemctl try-restart` exits with 5 for a unit that is gone. The stand-in for systemd never did.

**Fix.** The undo checks and restarts only a resolver that runs. The stand-in can now lack a unit.

**Test.** `TestAnUndoRestartsOnlyAResolverThatWouldStart`.

**Cost.** None.
