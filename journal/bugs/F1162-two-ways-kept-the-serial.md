# F1162: two kinds of change still kept the serial by default

**How it showed.** In a signed zone `halden submit` confirmed a change of NS records that no DNS server fetched. So did the API for a `zone from` difference whose SOA record kept its serial.

**Cause.** The command always said `?serial=keep`, and the gate spares differences its rule for serials.

**Fix.** Both are refused unless the sender asks to keep the serial. A change that alters nothing signed, such as the lab's marker, does ask.

**Tests.** `TestSubmitKeepsASignedZonesSerialOnlyIfItIsTold` and `TestADifferenceMustRaiseTheSerialToo`.
