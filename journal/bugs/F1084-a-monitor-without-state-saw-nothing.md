# F1084: a monitor without `--state` always said that nothing had changed

**How it showed.** It exited with 0 on both sides of a change.

**Cause.** Every run was the first.

**Fix.** Each pinned roster and list of names has a folder by default. A first run says that it is one, as does the first with another roster or list. To demand `--state` would have broken every single look at a name.

**Tests.** `defaults.txtar`.
