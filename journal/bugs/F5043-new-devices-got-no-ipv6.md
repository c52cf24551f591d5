# F5043: the guard could not start where new devices get no IPv6

**Found by** models testing the guard, and Halden beside other software.

**How it showed.** With `net.ipv6.conf.default.disable_ipv6=1`, and IPv6 on one interface, the guard's install failed after it had put its locks in. No name resolved.

**Cause.** The guard's device inherited that setting, and so refused its IPv6 address.

**Fix.** The install turns IPv6 on for that device when it needs the address.

**Test.** `TestAMachineWhereNewDevicesGetNoIPv6`.
