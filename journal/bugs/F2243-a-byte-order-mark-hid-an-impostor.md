# F2243: a byte-order mark hid an impostor

**Found by** a model testing the operator's tools.

**How it showed.** A domain served its roster line after a byte-order mark. `roster approve` took the domain for silent, and approved another key under its name.

**Cause.** The file was not read as other users' files are.

**Fix.** It is, and spaces around a line's fields count for nothing.

**Cost.** None.

**Test.** `TestCheck`.
